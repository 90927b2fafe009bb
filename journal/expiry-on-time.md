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
