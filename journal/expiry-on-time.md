# Expiry by the nodes' clocks

Three faults had one subject. A grant allowed for up to 51 ms after its time on a healthy cluster. In a bare majority, a clock that was 200 days behind stopped all expiries.
And while any expiry was stuck, a node refused all its own checks and the breaking of the glass. Each had a cluster test that failed before its fix.

## A grant's last moment

Servers ignored an expiry for 750 ms, so that the entry could arrive before any check was refused.

| option | outcome |
| --- | --- |
| Deny from the time on. | The answer is that of no position, and a renewal may already be in the log. |
| Refuse from the time on. | Every expiry refuses checks on a healthy cluster. |
| **Wait from the time on, for the grace period.** | Chosen. The leader also wakes when a grant falls due, and no longer only every 50 ms. |

A server counts a node's time from when it sent its request, and adds 3 ms for rounding. So it is never late, and is early by the request's way.
A check that may not wait can therefore be refused just before the time. `verify` holds such a refusal against the server, so its probes that wait for no lease now do wait for an expiry.
A server that trusts no clock takes the time from the replies that admit the check, which were asked for after the check began.

## A grant that is added after its time

An outside check saw a request add a grant 17 ms after its expiry, by the trail's time, and an expiry end it 10 ms later. It had waited for a frozen leader.
A leader dates an entry by its own clock, but ends grants by a majority's, and its readings of those are late if they have lain in a socket. That fits the record, though the run kept no stamp to prove it.

Ending the grant by the leader's own time would let one fast clock turn a renewal into a revocation, against promise 15. So it is added, and is from its first moment an overdue grant like any other: no check is decided by it (C8).
`a_grant_that_is_added_after_its_time_decides_no_check` shows that for one entry and for a stage.

## A clock that is behind

| option | outcome |
| --- | --- |
| Give no vote to a peer whose reading is before the log's time. | Unsound. A reading that lay in a socket looks the same, and one fast clock would then end grants alone. |
| Compare a peer only with the log as it was at the start. | A clock that is 10 minutes behind passes that time after 10 minutes, and counts again. |
| **Each node judges only its own clock, and borrows a peer's if that is behind.** | Chosen. |

The vote was already safe whatever a minority's clocks show, so a wrong clock may be replaced by anything, and no rule of the vote changed. The past is the log's last witnessed stamp at the start,
and then each time that the node has itself witnessed. That also catches a clock that is set back by 4 s, or in steps of 200 ms. A node reports its own clock beside the borrowed one.
Without that, clocks that were all ahead could not be set right one at a time: each that was mended would borrow a wrong one. The model test of the vote now runs through the borrowing, on its 10,000 seeds.

A clock that runs slow but never goes back cannot be told from a right one beside a fast one, and stays [a limit](../docs/limits.md#failures).

## A node's own answers

A node now does what a server does: it asks again without the overdue edges, and waits only if the answers differ. While an expiry is overdue, a question costs twice as much.
Waiting whenever a question had merely read an overdue edge would cost less, but would refuse a nurse for any expired grant beside the one that she needs.
Breaking the glass compares only the right to do so. If the log then refuses, the request waits for the expiries and is made again, since it may have met an overdue block.

## Why the four times stay

One interval, from the earliest to the latest that the time may be, was to replace the clock's four readings. Two of them are its ends: grants end by `witnessed`, and checks wait by `latest`. The other two do not follow from it.

- `agreed` dates entries and starts tokens, and must be one number even when the interval is 200 days wide. By its earlier end, a dead battery dates the audit trail, and there is no time at all before a majority is heard. By its later end, one fast clock of two ends every token.
- `not_early` adds an allowance for a reading's way to `latest`. Audit stamps need that. In leases it would make checks wait up to 500 ms sooner.

So the interval was not built.

## Each case, as built

| situation | what happens |
| --- | --- |
| The time comes, and the cluster has a leader. | The revocation commits within 1 s, however many grants are due. It reaches the servers like a lock-out, and until then the next row applies. |
| The time has come, and a server still lacks the revocation. | **A check whose answer the expiry would change waits for it.** From 1 s after the time, as when there is no leader, it is refused as `expiry_overdue`, and an alert follows. The wait can begin up to a round trip early. Other checks are answered at once. |
| The same holds for a node that is asked for a check, a list or an explanation, or to break the glass. | If the expiry would change the answer, it waits, and answers 503 after 6 s. |
| The grant is renewed before its revocation reaches the log. | The old expiry does not remove it. |
| A grant is made with an `expires_at` that has already passed, by a majority's clocks. | It acts as a `revoke`. |
| One clock is under 5 s off, be it the leader's or another's. | Grants end on time if a majority's clocks are right and running. Otherwise they end late, and never early, and the checks that depend on them are refused meanwhile. |
| One node's clock is over 0.5 s before the log's last entry, or before a time that the nodes have already agreed on. | That node goes by another's clock, so grants end on time even with a bare majority. |
| One node's clock is more than 5 s from the median of all the nodes' clocks. | That node uses the median instead, for expiries, tokens and the audit trail. It also raises an alert. |
| Half of the clocks disagree with the other half, as 1 against 1 while a third node is down. | The half that has not jumped counts. A node that has been silent for 2 s has no vote. If the halves have drifted apart, or have disagreed since the nodes started, the earlier time counts, because an early expiry cannot be undone. The other half raises the alert. Checks that an expiry by the later time would change are then refused, as `expiry_overdue`. |
| Most nodes' clocks are wrong. | Grants are revoked early if the clocks are ahead, and late if they are behind. Keep the nodes' clocks synchronised. |

## Fine points of release 0.4

- **While an expiry is overdue.** A question to a node waits for 6 s, and then gets a 503. A request with a precondition on that grant waits for about 3 s, and then gets the same.
- **Wrong clocks.** A node that is over 5 s from the median uses the median, and raises an alert. If the clocks are evenly split, one that has jumped or gone back is outvoted. Otherwise [the earlier time counts](../docs/limits.md#failures).
