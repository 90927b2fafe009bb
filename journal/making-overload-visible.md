# Making overload, stalls and the cost of storage visible

**Decision.** Before the lease policy and the storage are rebuilt, the benchmark and the simulation get the scenes in which today's fail. Each fault has a test that is expected to fail, and each target has [a baseline](baseline-0.3.md).

**Status: stands.**

## The problem

Earlier changes to the policy were judged on calm fleets, or by scripts that were not kept. One of them shortened a storm's p99 by a third, and made it three times as long when half of the cores vanished.
The simulation could not have shown that, since it had 5 caches, and relays that took no time. And the burst of 20,000 single revocations passed for mended in a closed loop of 64 clients, which never has more than 64 under way.

## A relay with finite CPU time

| option | why, or why not |
| --- | --- |
| A queue behind the relay, as [the protocol's tests](../crates/protocol/tests/protocol/pacing.rs) have | That is a slow line. The relay goes on producing turns however long the queue is, which a thread that is short of time cannot. |
| Move the thread's clock on at each step | The judge would see leases from the future, and drop others that still run. |
| **A thread works in passes, as the real one does, and is deaf until its pass is over** | It reuses the pause that a thread could already have. With a cost of zero nothing changes: 1,000 seeds of the other scenes took the same 333,202,334 steps before and after. |

Each link that is read and each step costs 24 µs, which makes the 47 µs of a real turn. These runs had 250 caches behind 3 nodes' relays, with 500 writes a second, and slowed every relay at once for 4 s.

| the cost, times | caches without a lease, in 8 looks | checks refused | the oldest waiting write, ms |
| --- | --- | --- | --- |
| 1 | 0 | 0 | 10 to 19 |
| 10 | 0 | 0 | 51 to 68 |
| 30 | 242, and then 0 or 1 | 0 | 177 to 378 |
| 60 | **all 250, in every look** | 4 | 102 to 384 |
| 100 | all 250 | 255 | 350 to 891 |

At 60 times the cost, the threads could still give every cache a turn each 120 ms. So the policy gives out well before the CPU does.

We guessed that a tenfold cost would refuse checks, as it does behind the slow line. It refuses none, because a busy thread sends less by itself.
We also guessed that a stall of the relays would raise the rate of the caches' messages in any fleet. In a healthy one the rate *falls*, from about 265 to 58 a second, since most messages answer a turn.
It rises only where turns have already been slowed, from 15 to 53 a second. So the test begins with busy relays, which is also when it matters.

The scene `overload` mixes such spells with the storm's faults, for one seed in 100. In 230 runs no promise broke, and every crowd recovered. A run takes about 3 s.
At first its links also lost and reordered messages at random, as in the other scenes. That broke nothing either, but one run took 21 million steps and over a minute.
Looking at every server after every step would make a step's cost grow with the crowd, so in a crowd the judge looks only at the server that has just acted, and at all of them after each acknowledgement.

It still leaves out the caches' and the nodes' CPU time, the cost of a handshake, and a thread's limit of 64 links in a pass.

## The benchmark

- **Stalls** are signals from one thread of the highest priority. A stall's end must not thaw a server that a storm has frozen, so the two share a list.
- **A build's own workers** measure it, as before. Those of 0.3 cannot check in requests, so with `--checks-per-request` the newer build's workers read 0.3's regions, and the run says so.
- **Impatient clients** are not our own client, whose window and budget are what protects the nodes. With 24 servers on 4 busy cores, 0.3 made them wait up to 2.98 s, and they sent 15,142 requests again.
- **The case `peak`** spreads its writes over all nodes. Our own client stays with the node that works, and so would never meet the one that returns.

`cores-taken` has no test of its own, since its busy loops would starve the tests beside it.
