# Paused and reverted nodes

Under QEMU, a paused node applied an old `active: true` after a later deactivation, since every clock that it watched had stopped with it. A node that was put back to a snapshot, memory included,
formed a majority with one that had missed a revocation, and a server allowed again. A new test then showed that a merely frozen node applied every other kind of write that had waited for it: grants, OpenFGA's writes and appointments.

## Seeing a short pause

| option | outcome |
| --- | --- |
| The RTC alone. | It counts whole seconds, and so may show a pause only after the request has gone. |
| The peers' wall clocks, in ordinary gossip. | A step of one looks like a pause, and a message that was queued looks fresh. |
| The stamp on a barrier. | The paused node may be the leader. |
| **A ping to the peers after the request was read.** | Chosen. Its two ends bound the offset between the clocks from both sides, so a slow peer cannot pass for a pause. Requests share pings, and a node with a steady clock or its host's needs none. |

## What to drop

Refusing every write for as long as the pause had lasted would keep a cluster that was paused as a whole from writing for a minute. Only a connection that is older than the pause's end can hold an old request,
so only those are refused, and then closed. The check sits where requests are proposed, so that a new route cannot miss it, and a body that was half read is covered.
SCIM keeps its finer rule, because a provider may never repeat a deactivation that was dropped. Its detector of stalls and that of requests' ages are now one.
That one at first merged pauses that overlapped, so a node that kept stalling dated every request before its first stall, and refused reactivations. Each pause now runs out by itself.

## A pause after the look

The node at first looked once, so a pause [while it waited for a leader, or inside a stage](bugs/woken_node_resends_a_grant.md), went unseen. Any look leaves a gap before the socket, and so the leader has the last word.

| option | outcome |
| --- | --- |
| Look before each attempt. | Kept, since only the node can see a hang-up or a pause of under 0.5 s. By itself it only narrows the gap. |
| Name the leader's term. | A follower can freeze and wake within one term. |
| A deadline by the leader's clock. | It must outlast sending 64 MiB and 30 s of waiting for the stage, and a client gives up far sooner. |
| The position that the node had reached. | A node that lags could never write, and a long queue would look like a pause. |
| The leader asks back before it appends. | A round trip for each batch. |
| **The node has answered the leader's pings without a break since its look.** | Chosen. It bounds silence and not age, so neither distance nor queues count, and a write sends no further message. |

The first answer after a silence may have been written before it, so it dates nothing. An unbroken run begins with the answer to a ping from after that one.
A late attempt goes back to its node, which knows whether it was paused or only cut off. So a slow link costs a retry, and no error.

## Telling a revert from a pause

The first rule was a threshold: start again if 2 s may have passed unseen, on the guess that nobody saves, runs and reloads a machine in less. That was wrong. A guest of 512 MB was saved, acknowledged a revocation and was reverted within 1.54 s.
The RTC showed that in several parts of under 0.8 s, and the revocation was lost as before. A threshold low enough for that would make every live migration cost a repair.

A revert, however quick, breaks every link that has carried anything since the snapshot, and a short pause breaks none. So any pause now closes the node to new links and votes until peers have answered on the old ones.

## What remains

- Peers drop a link that is silent for 1 s, so a longer pause costs a restart. With another node of 3 down, it costs an operator's command.
- An RTC may show nothing at first of a revert that comes within 1.3 s of its snapshot. A hypervisor that moves the guest's own clocks forward on a revert hides it too, unless it offers vmclock's generation.
- An entry that was appended before the pause may still commit after it, but ahead of every later write.
- A machine's pause of 0.2 to 0.5 s goes unseen if it begins after the node's last look.
- A client that hangs up after the last look is not heard of, unless a node is also paused. Its outcome is unknown, as after any timeout.
- The devices are read every 50 ms, and not for each of Raft's appends. So D7's timeout can be that much late after a long pause.
- Only emulated QEMU with an RTC was run. The host's clock was a stand-in, and no test changes vmclock's generation.
