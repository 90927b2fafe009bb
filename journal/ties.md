# A proof beside a reverted node

**Decision.** A node's reply states its end of its links to each peer, which we call a *tie*. A bare majority is a proof only if its ties agree. Otherwise the check takes one node more ([Q6b](../docs/rules-servers.md#a-proof)).

**Status: stands.** The code is in [ties.rs](../crates/protocol/src/proof/ties.rs), and [the model](../lab/models/src/ties.rs) prints its counterexamples with `cargo test -p inforce-models ties -- --nocapture`.

## The problem

A and B vouch for a revocation while C lags and a server is paused. A is put back to a snapshot, the server resumes, and its worker hears A and C. In 0.3 that check went over a link between A and C, which the revert had broken.
[The first rule for datagrams](own-proofs.md#a-reverted-node) went by time instead. It missed a revert that took under 0.3 s, and one with C paused within about 0.5 s of the snapshot, even if C had heard from A since.

## What no rule can do

Pause C and the server as A's snapshot is taken. Let A and B acknowledge a write, pause B, revert A, and resume the other two. Each of the three that run is now just as it would be if B had frozen and nothing had been written.
So **a cluster of 3 that writes without one node, and checks without one, cannot be safe against a revert that has left no trace.** That holds for links too, and the model finds it in 4 steps. It is now among [the assumptions](../docs/guarantees.md#assumed), where the manual had it only as advice.
What a rule can do is to miss no trace.

The simulation's `known_issue_a_revert_that_no_running_node_has_seen_gives_a_stale_answer` plays those steps with the real rule, and is expected to fail. The same scene without the revert passes.

A second reading looked for a way out, and found none:

| idea | verdict |
| --- | --- |
| Compare the two nodes' clocks, since C was paused later than A's snapshot. | Whoever resumes first makes up the difference. |
| Let the server notice that it was paused. | Only the nodes can tell it the time, and those two have lost as much. |
| Wait a moment for B. | B may be frozen, and then no check may depend on it. |
| Ping every 10 ms, so that [the window](#where-it-differs-from-a-link) is as short as a busy link's. | It closes nothing. Ties would move four times as often as under writes, and each move between two replies costs a check a third reply, in a p99 that is just at its target. It matters only for a snapshot that stops the guest for under 0.14 s: a longer stop has a ping in it, which is answered first. Not built. |

## The options

| option | verdict |
| --- | --- |
| A check needs one reply more than a majority. | The datagrams would be safe even without a trace. But a check that gets no such proof falls back on a round over links, so the product would keep the same assumption. It would pay 6 datagrams for 4, and one frozen node of 3 would send every check to the slow path. |
| A write waits until the third node knows of its vouches. | A frozen node would stop writes, or else the hole is back after a timeout. |
| The server remembers each node's highest floor. | The server is the one that was paused, so it has seen nothing since the snapshot. |
| Each node counts what it sends, and its peers state the count. | A reverted node counts on, and passes the number again. |
| A node's floor covers every vouch that it has heard. | A node that no relay reaches vouches ahead of every cache, and would spoil the others' replies. It also misses a peer that was paused before the write. |
| **Each node states what it has *had* from each peer, and what that peer has had from it.** | Chosen. A reverted node can get the ping that it has forgotten, or a later one, only over a new link, which is D11's business as it was in 0.3. |

The last vouch is in a tie for a revert that falls between two pings. It is held against the cache's position, and only for the nodes that are counted, so one that runs ahead still spoils nothing.

No message between nodes changed, since pings and answers already carry their senders' clocks. The datagram grew from 96 to 232 bytes. An even roster needs no ties, since two of its majorities share two nodes, and one of 7 has no room for them, so its checks take 5 replies.

## Where it differs from a link

- **Two replies are not read at one instant.** If a ping is answered in between, the earlier reply looks reverted, and no rule can tell that from a real revert by so little. The check then asks one node more. Each write of a clockless node may send a ping, so a tie takes up an answer only every 40 ms.
- So the trace that counts is a vouch, or the answer to a ping, and not any byte. Pings go every 100 ms. A peer that is paused within 0.14 s after the snapshot may have had neither, where a busy link would have broken. A hypervisor stops a guest while it saves it, and the pings of that time are answered first, so we expect the difference to be smaller still. We did not measure it.
- In a roster of 5, each pair must agree, where a round needed only the links of one relay.

## A wrong guess

The first version named a peer, and not its run. A ping is a time since boot. So if C had rebooted since A's snapshot, the ping that A remembered was *later* than any that C had sent since, and the revert passed. We saw it while writing the simulation's pings.

## How it is tested

| test | what it shows |
| --- | --- |
| the model, in 14,832 states of 3 nodes and 682,032 of 5 | No stale proof if any counted node has had a vouch or an answer since the snapshot. Each of 3 mistakes gives one. |
| the simulation's `RevertNode`, with the real rule | A node answers from its image while a paused server resumes. Without the pings, seed 23 is stale. Our first scene needed 1,036 seeds, since it paused the server so early that the floors were beyond its cache anyway. It has not caught a rule without the vouch, which only the model and a unit test do. |
| the cluster's `a_reverted_node_and_one_that_was_paused_after_its_snapshot_make_no_proof` | Real nodes state ties that agree, and an earlier reply of one is no proof beside a later one of the other. |

No real guest was reverted against the rule itself. The guests' harness forwards no datagrams to a node inside one.

Four of the 8 tests of `guests` ran to their end on a crowded machine, after the rule was added. The paused and reverted server, the reverted node and the briefly paused node passed. The control with a wrongly steady clock **failed**: its guest refused where it should have answered from the past. We did not trace that, so that run does not show that the others could fail.
An earlier attempt booted no guest, since a binary of 318 MB with its line tables did not fit into 768 MB.
