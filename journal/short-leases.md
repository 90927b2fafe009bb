# Short leases that ride on the feed

**Decision.** A cache's report of its progress doubles as a lease request. Its feeder relays the request to the other nodes, and their grants return
with the next range of changes. A renewal then costs no packet of its own, so a lease can be as short as 100 ms.

**Status: partly replaced** by [one control loop](one-control-loop.md). The relaying stands. The three rules for a lease's length are gone: today the
feeder sets the length, from the time that it takes to serve all its subscribers once.

Figures are ours unless they are said to come from [the design study](design-study.md#short-leases). They are **single runs** of 5 to 8 s, taken to choose a direction, mostly on
builds with extra counters. *Full* is 1,200 agents and 9,600 workers on a 32-core virtual machine, whose host stole 1 to 164 CPU-seconds a run.
[docs/performance.md](../docs/performance.md) has the repeated runs, and [real machines](runs/real-machines.md#short-leases) the runs across a network. Waits are in ms.

## The problem

With a server failing every second, the wait's p99 was 416 ms, because a write waits out a silent server's 500 ms lease. A shorter fixed lease
is no answer. In [the design study](design-study.md#short-leases), 100 ms leases made 1,200 agents on 17 machines refuse 20 to 29% of checks, since renewals took 5 times the packets.

## The design

A cache already wakes for each range, and reports. So the report doubles as a lease request, the feeder relays it to the other nodes in the messages that
it sends them anyway, and the grants return with the next range (N5). A renewal then costs no packet and no wake-up of its own.

A grant waits one batch interval for its range, and must last until the next. So a lease must outlast 2 intervals, which is about 45 ms at full size.
Three parties may lengthen it, each for what only that party knows:

| who | knows | asks for |
| --- | --- | --- |
| the cache | how old its leases get before they are replaced | twice that, from 100 ms to 1.5 s; decaying with a time constant of 2 s |
| the feeder | its batch interval, and that a burst is coming | 4.5 intervals, more above 50 ms; 500 ms ahead of a burst |
| any node | that the fleet trails the log by over 50 ms | 16 times that lag, for a direct request |

With a fifth of its lease left, a cache asks the nodes directly. A fixed `--lease` does not ride at all. That kept every existing fault test as it was,
and the same code is the adaptive cache's fallback.

The first full runs on a quiet host gave a storm p99 of 101 to 107, and steady runs took 13.3 to 13.8 cores for nodes and agents, against 15.6 to 16.5 at a fixed 500 ms.
On a noisy host the storm gave 200 to 247, because the batch interval was 30 to 70 ms and the leases followed it. The fixed lease gave 482 there.

## Options that lost

| option | steady p50/p99 | storm p99 | cores | |
| --- | --- | --- | --- | --- |
| **interval of 5 times the queueing**, as before | 27.0/105, 29.3/45.5 | 101 | 13.3 to 13.5 | kept |
| 3 times | 40.7/99.3 | 116 | 13.1 | the host stole 111 s |
| 3 times, and a decay of 1 s | 29.1/41.9 | 104 | 16.2 | |
| 2 times | 28.8/54.0 | 103 | 19.1 | |

A shorter interval buys nothing: the fan-out slows by what the interval saves. A profile of 400 agents is flat, and its top entries are the kernel's wake-ups
(35% of a node's time, 20% of an agent's). The only cheap gain was 6 allocations a renewal.

**Grants sent at once**, and not with the next range, is commit `88af7cd`, removed in `f69c5e1`. It allows a lease of 3 intervals instead of 4.5, and wakes each
cache twice. On 21 machines its first 2 storms gave a p99 of 362 and 314, against 430 and 154, and neither variant refused a check. Stolen CPU time swamped
that difference, and the variant's agents used 10 to 20% more CPU, so it went. [Real machines](runs/real-machines.md#short-leases) has every round.

## Overload

Each row adds to the one above. Refusals are per 100,000 healthy checks, in the first 2 s and then afterwards. The targets are 1,000 and 1.

| | links cut to a quarter, 60 agents | the same, full | nodes' CPU cut to a quarter, full | 9,600 private caches, steady |
| --- | --- | --- | --- | --- |
| only the cache's estimate and the feeder's interval | 16,938 and 15,509, then 0 | | | |
| rescues lengthened, and ranges spaced, by the fleet's lag | 0, then 0 | 18,347, then 600 | 5,845, then 0 | 4,704 |
| ranges held until acknowledged, and no needless rescues, heartbeats or feeder changes | | 9,324, then 776 | 4,027, then 0 | 1,148; one run collapsed |
| longer leases above an interval of 50 ms | | | | 12 and 0 |
| *for comparison: a fixed 500 ms* | | 64,491, then 27,463 | 13, then 26 | no result within 70 to 100 s, in 2 runs; nor in 2 of `b708eb6` |

4,800 agents refused nothing. Both starved scenarios missed their targets, and [overload.md](overload.md) takes up from there.

## Wrong guesses

**That a cache may be judged by its own lease.** Thresholds stretched with the lease, as they do for a fixed one. A server that ran for 20 ms in every 200 then grew its lease to 800 ms,
was never called late, and set the median wait to 166 ms. Now a node judges by the fleet's mean, and that scenario's p50/p99 is 29/44.

**That one stall is one sample.** After a pause the buffered grant and the fresh one both looked late, so the length quadrupled. Time spent suppressed counted as lateness too. The simulation
found both at seed 354, where a flapping cache hid behind a 900 ms lease. Now the length at most doubles in a lease's time, and a withheld lease counts as an answer.

**That the cache can adapt alone.** Behind a bottleneck the queue grows 3 s every second, and a cache doubles its lease once a round trip. The node sees the lag at once, so the node lengthens the lease.

**That relayed answers say the same as direct ones.** A node whose direct link was down looked well, and caches left a working feeder for it. And a late delivery repeats an old position, which makes the feeder look behind.

**That a cache's own figures are harmless, since only the policy reads them.** A review found that one of them could overflow a sum, and abort every node that fed the cache.

## What it costs

- A stall of over about 45 ms makes checks wait, where the fixed lease rode out 315 ms. One stall of the whole machine made 1 check in 1,000 of an 8 s run find its lease lapsed.
- An idle cache wakes 50 times a second.
- On noisy machines leases grow to 1.5 s, so a storm can cost more than it did at a fixed 500 ms. We chose fewer refusals over shorter waits.
