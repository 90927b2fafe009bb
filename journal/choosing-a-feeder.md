# Choosing a feeder

**Decision.** Each node measures its own delay, compares it with the other nodes', and says in every lease reply whether it is slow. Caches avoid such
a node without trying it, and a slow leader hands over. Handshakes between nodes skip the caches' queue.

**Status: partly replaced** by [the lease tree](lease-tree.md), in which a cache chooses a relay. A node still says when it is slow.

## The problem

Every write waits for every cache, and so for the slowest feeder that has even one subscriber. [The review of a6aca4c](review-of-a6aca4c.md) added 30 to 70 ms to all that
1 node of 5 sent, with 1,200 agents on real machines. Most caches left that node, but each restarted agent ranked the nodes by a hash, and one in five chose it.
The storm's median went from 63 to 169 ms. A dead node cost nothing like that.

## The options

| option | result |
| --- | --- |
| A cache leaves once the nodes warn that it is late | What we had. The cache has held writes up by then, and the next new cache does so again. |
| A slow feeder closes its subscribers' links | A median of 158 ms in the review, whose caches kept coming back. |
| That, and a cache follows only nodes within 20 ms of its own quickest round trip | 80 ms in the review's one run. We did not build it: a riding cache times a direct link only once in 10 s, and a rescue times it at its worst. |
| Each node states its delay, and each cache takes the median | Built first, and never landed. A cache's figures differ in age. In a test in which 2 nodes of 3 slowed together, the feeder's figure came first, and the cache left for no gain. |
| **Each node compares its delay with its peers', and states the verdict** | Peers' figures are about one sample old, and one sample is less than the tolerance. All caches get the same verdict, and the leader uses it too. |

[policy/delay.rs](../crates/protocol/src/policy/delay.rs) is the measure, and each of its parts answers one case:

| case | answer |
| --- | --- |
| A starved node is quick whenever it runs | A probe is timed from when it was due, on a fixed timetable, and is sent from the feeds' threads. |
| Two sites are 30 ms apart | Only the nearest peer's echo counts. |
| One stall, however long | It is one sample, clipped to 100 ms, with a gain of 1/16. That adds 6 ms, and the tolerance is 10. |
| All delays vary twofold, or most nodes are overloaded | The limit is twice the median, plus the tolerance. |
| A node hovers around the limit | A cache stays away for 5 to 10 s after the node was last slow, for a different time in each cache. |
| Nodes are slow one after another | That backoff covers only a minority, so the fleet is never left to one node. |
| It is the leading that makes a node slow | A node hands over once a minute at most. |
| A path is slow only towards one cache | The cache's last direct round trip can keep it from going to a node, but never makes it leave. A majority's warning does that. |

## Measured on one machine

There were 5 nodes and 60 agents, in the tests' build. An agent was restarted twice a second, and one client wrote to a healthy node. Each figure is from one run of 12 s,
less its first 4 s. The 32 cores were shared with other work, at a load of 100 to 150. "Off" is the same binary with the verdict switched off.

| one node is | off: p50 / p99, ms | on | its subscribers at the end, off and on | its delay when on, ms |
| --- | --- | --- | --- | --- |
| healthy | 18 / 30 | 18 / 33 | 10, 8 | 2 |
| frozen for good | 17 / 29 | 18 / 31 | | |
| frozen for 50 ms of every 55 | 52 / 108 | 20 / 35 | 6, 0 | 32 |
| held to 5% of a core | 19 / 217 | 19 / 41 | 0, 0 | 78 |
| the leader, frozen for 50 ms of every 55 | 105 / 174 | 17 / 30 | 10, 0 | 28 |

No healthy node ever found itself slow. The p99 beside the node with 5% of a core is 33% above that beside the frozen one, where we wanted 25%. It rests on 3 writes.

The benchmark's storm, with 40 servers, gave 19 / 324 ms beside a delayed node, 78 / 343 beside a starved one, and 68 / 329 with the node off.
Those were single runs on the same crowded machine, and the first median shows that its load mattered more than the fault.

## What the simulation found

Its drill delays one node by 40 ms, restarts a cache, and demands that nobody follows that node. It failed in three ways.

- With the median in the cache, we believe that former members' old figures hid the slow node. A node now takes the median, and hears only members.
- A cache that kept being warned went round all the nodes, the slow one included. A warning now counts only if there is a node that is not avoided.
- A feeder that had failed once and later became slow was still the node avoided longest ago, and kept its cache. Becoming slow now starts a new spell.
  Our first guess was that relayed answers made the other nodes look behind, and a change for that cured nothing.

## Handshakes

In the review, 3 nodes on one core took 9 s to elect a leader while 1,200 agents redialled. Their handshakes shared one queue.
The first message of TLS already names a link's purpose, so one thread now reads it, shakes hands with nodes itself, and passes everybody else on.

We killed 3 nodes under 150 agents, and restarted them on a fifth of one core, alternating with the same binary with the sorting switched off:

| | seconds until the first node named a leader |
| --- | --- |
| one queue | 6.7, 8.5, 5.1, 11.3 |
| sorted | 2.6, 2.4, 2.8, 3.2 |

| rejected without a trial | why |
| --- | --- |
| a second port for nodes | Every deployment would need another address and firewall rule. |
| sorting by source address | It fails behind a proxy, and on one machine. |
| socket priority for links between nodes | Raft's links also carry snapshots, which would then starve the leases. On the vouches' links alone, it would hide a full link from the probes. |

## What it does not do

- A node whose disk is slow, or which applies the log late, is not slow by this measure. Its caches leave once it is a round behind.
- A stranger who asks for a node's link gets none, but can load the thread that nodes' handshakes use, as it could the shared queue.
- When all places for handshakes are taken, a node's connection still waits for an eviction, which comes after 500 ms.
- Gossip and Raft have their own threads, but share the network with the feeds.
