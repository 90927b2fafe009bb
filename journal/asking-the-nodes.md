# A worker that asks the nodes for itself

**Decision.** A check on a machine that trusts no clock may prove itself by one datagram to each of a majority of the nodes, under the rule Q6 below. The rule is sound without any lease or clock.
But **a datagram loses a protection that a link gives today**, so a node must look for a revert before each reply, or the check must hear one node more.

**Status: built**, with [another answer to a reverted node](ties.md). [Its own entry](own-proofs.md) has all that the model leaves out. [The model](../lab/models/src/proofs.rs) has the rule, and `cargo test -p inforce-models proofs -- --nocapture` prints each counterexample.

## The problem

By default, most virtual machines trust no clock, and each of their checks made a round trip: from the worker through its agent and a relay to the nodes, and back. That was 6 hops, and [its p99 was about 6 ms](baseline-0.3.md#checks-without-a-clock).
A probe in which the worker sent the datagrams itself took 0.35 ms. The first statement of the rule had three sentences: "A node answers the datagram with an empty lease (N6). A check needs a majority's floors. This assumes nothing new."
That leaves open which majority, of which roster, and against which position. And its last sentence was wrong.

## The rule

- **Q6a. Reply with a floor that covers every vouch.** A node replies with the request's nonce, its origin and a floor. The floor is at least every vouch that the node has ever sent, and it is read after the request arrived.
  So the thread that replies must be able to see a floor *before* the vouch leaves. After a start, a node does not reply until it has applied its read index (N4). It keeps no record, and no write waits for the reply.
- **Q6b. Rule out a revert after the request has arrived.** A node that may be reverted looks for that between reading a request and replying. One look serves all the requests that were read before it.
- **Q6c. Draw the nonce after the check has begun.** It must not follow from the worker's memory, as `fresh_nonce` does not. Only replies with that nonce count. Checks may share a proof only if all of them began before its nonce was drawn.
- **Q6d. Count a majority of the roster at the answer's own position.** Each of those nodes counts once, by the name that its key proves, and only if its floor is at most that position. Any such majority will do, so a third node's higher floor need not be waited for.
- **Q6e. That position is the one that the decision was read from.** A worker may decide before it asks, or while it waits. If the floors are then too high, it decides again from a later state, with the same replies.

**Why it holds.** Suppose that a write W was acknowledged before the check began, and that the check answers from a lower position P. Let X be the first change of roster after P, or W if that comes first.
A majority of the roster at P has vouched for X (R1), and did so before the nonce existed. One of the nodes that the check counted is among them, so its floor is at least X. But that floor is at most P.

## What the model checked

It has up to 5 nodes, one server, and a log of up to 3 entries. A node may vouch for anything at any time. Every datagram can be lost, repeated, late or overtaken, for ever. One machine may lose its memory once.

| scope | states, none of them stale |
| --- | --- |
| 3 nodes and 2 writes; 4 nodes; 5 nodes | 4,340; 1,085; 1,820 |
| 2 nodes of 3 are replaced, and a write follows | 325,836 |
| the only node is replaced twice | 91,504 |
| a node restarts; the same while 1 node grows to 3 | 30,348 each |
| a node is reverted | 13,328 |
| the server is reverted; the same across a change of roster | 49,707; 339,266 |

Each of these 13 mistakes gives a stale answer. **Six of them are harmless until a roster changes or a machine loses its memory**, which the model checks too. So the fault tests must have those scenes.

| mistake | needs | how it goes wrong |
| --- | --- | --- |
| a: the floor is published after the vouch is sent | | The write is acknowledged in between. |
| a: a node replies at once after a start | a restart | It has forgotten its vouch. |
| b: a node looks for a revert now and then | a node's revert | It replies from before its vouch, and a lagging node makes up the majority. |
| c: a check joins a proof that is under way; any nonce counts | | The replies are from before the write. |
| c: nonces come from a counter, a generator or a stock | the server's revert | The nonce repeats, and an old reply arrives again. |
| d: one reply too few; a repeated reply counts twice | | Only the lagging node is heard. |
| d: a majority has replied, and the lowest floor is applied | | The higher floor was the one that knew. |
| d: any node with a key counts; the newest roster counts | a change of roster | The new nodes have not had to vouch for the change. |
| d: the roster is read apart from the state that decides | a change of roster | The same, for a worker that reads the roster as it asks. The two must come from one state. |
| e: the floors are held against the cache's position after the wait | | The cache has caught up, but the decision is older. |

The first draft kept every reply and let nodes vouch to the end. It had 9.7 million states for one restart, and did not finish a change of roster in 3 minutes.
Now it forgets replies that can no longer count, and has no vouch after the check has begun, since that could only raise a floor. The smaller scopes held either way.

## A reverted node

Today a node that is put back to a snapshot [is cut off by its own links](paused-nodes.md#telling-a-revert-from-a-pause), since a revert breaks every link that has carried anything since. A datagram has no such state. The node would reply with its old floor until its watch noticed, which looks every 50 ms, and with only an RTC can miss a revert altogether.
No lease from its peers can help, because after the revert its clock says that they have only just answered.

| option | cost | checked |
| --- | --- | --- |
| Q6b by the host's clock or vmclock's generation | one reading for each batch of requests. Only some machines have either. | by the model, given a look that never misses |
| Q6b by a peer's answer on an old link, asked for after the request arrived | a round trip between nodes in each check, as T9 has today | the same |
| A check needs one reply more than a majority | 3 of 3, so a frozen node sends every check back to today's path. With 5 nodes, 4 are enough. It covers one reverted node at a time. | by the model, in 10,313 and 40,810 states |
| The node's clock is `steady` | none: the operator has said that it is never reverted | |

**So a reply should say whether its node has ruled out a revert**, and a node that can do so neither by itself nor by a peer must not be counted towards a bare majority. Which of the second and third options is quicker has not been measured.

## What the model leaves out

- **Histories.** A reply must name the cache's own origin, and a node that has retired or holds a rehearsal must not reply (H1, H5, H6). A held cluster and a cache that has closed its region are shown today by a deadline of zero (H2, C5). So a check must still heed that, although Q6 itself needs no deadline.
- **Expiries.** A reply must carry its node's wall clock, and the check must take the median, as C8 and T12 do.
- **Keys, and the roster in the region.** The worker needs the roster's names, addresses and keys as of the state that it reads. The model takes both as given.
- **Speed.** The lowest floor that Q6a allows is the node's vouch, which a cache with a lease has nearly always applied. A floor at the node's applied position would make checks wait for the next turn.

Since no lease takes part, writes would not have to wait for a server whose every check is proved in this way. Its checks would wait for the log instead. We have not tried that.
