# One control loop

**Decision.** A feeder's subscribers take turns, one gap apart, and the gap follows the queueing that the feeder measures on its own links. The time for
all turns is a *round*, and the feeder gives every lease 4 rounds. A cache only backs off while its own renewal is slow, and a check waits for up to 1 s after a lapse.
[docs/policy.md](../docs/policy.md) has the rules.

**Status: partly replaced** by [the lease tree](lease-tree.md), in which relays give the turns. It had replaced [pacing.md](pacing.md), the lengths of [short-leases.md](short-leases.md), and most of [overload.md](overload.md).

All figures are ours, unless they are said to come from [the review of a6aca4c](review-of-a6aca4c.md). They are **single runs** of 5 to 12 s, taken to choose a direction.
[The repeated runs](runs/release-0.1.md) are apart. Waits are p50/p99 in ms. *36 machines* are 5 nodes of 8 cores and 30 servers of 3, whose hosts stole up to 1.4 cores
from a machine. *One machine* has 32 cores, 3 nodes and 1,200 agents. No answer was stale or wrong in any run.

Most variants are switches in the environment at `a67dfa45` or the commit named. `870c533d` removed them.

## The problem

Three parties lengthened a lease, and six mechanisms throttled. The review showed that they fed each other. Feeders held their ranges back for the whole fleet, so they
waited for each other. Leases followed that lag, and a rescue got 16 times the lag. With 9,600 caches a storm's p99 was 1.1 to 1.8 s.

## Who sets the length

We built the design that was proposed to us first, and it lost. Each row is a storm with 9,600 caches on 36 machines.

| who sets the length | commit, switches | wait | leases, median and longest | refused, of 20 to 24 million |
| --- | --- | --- | --- | --- |
| all three parties | `a6aca4c` | 413/1,053 | 702, 1,452 | 0 |
| each cache, from a smoothed mean and deviation as in TCP | `b769aff7` | 789/1,558 | 1,183, 1,500 | 0 |
| the same, with a fixed gap and a quarter of the deviation | `X_STEP=0 X_DEV=2` | 318/733 | 341, 969 | 0 |
| the same, with half of the deviation and a quicker average | `1e12c513`, `X_DEV=4 X_GAIN=4 X_DOWN=4` | 323/850 | 342, 1,062 | 0 |
| each cache, from its last renewal alone | `X_DEV=0 X_GAIN=1e9` | 478/1,677 | 377, 1,500 | 16,126 |
| **the feeder, 4 rounds** | the same with `X_PACED=4`; then `103aa6d5` | 283/532, 301/690, 307/567, 266/487 | 420 to 461, about 1,000 | 0 |

**A storm's p99 is set by the longest leases, and not by the usual one.** A server has 8 such caches, so 10 failures sample the longest of 80. Estimates that each cache keeps for itself
spread widely: the fleet's start drove them to 1.5 s, and at one sample a round they took over 10 s to come down. Estimates that were made quick were too tight instead, and
each node then got 6,000 to 9,000 rescues a second, each of which doubles a lease. The feeder needs no estimate of the age, because it is the one that decides how often a cache renews.
Its length is the same for all, is right from a new cache's first relayed lease, and is back a second after a burst.

What is left in the cache is TCP's backoff. It asks for 3 times the age of its last renewal, and at most double what it holds. That covers distance, which no feeder's round shows.
A cache that stalls again and again no longer earns a longer lease. The slack moved to the check, which now waits for 1 s and not for 300 ms. On starved nodes that is the difference
between 0 and 1,519 refusals per 100,000 in the first 2 s (`X_GRACE=300`).

## Taking turns

A range used to go to all subscribers at once. Now each is sent all that there is when its turn comes, so no queue forms in the node, and the servers do not all wake together.

| one machine, steady | wait | a check's p99 from when it was due, ms | cores, nodes + agents |
| --- | --- | --- | --- |
| `a6aca4c`, 4 runs | 24/35 to 29/42 | 1.0 to 1.4 | 5.4 to 5.7 + 7.3 to 8.1 |
| all at once (`b769aff7`, `X_SPREAD=0` and the old factors) | 30/48 | 3.7 | 8.3 + 11.9 |
| a gap of 70 µs, 4 ranges a round | 38/42 | 0.59 | 5.9 + 6.0 |
| 55 µs | 31/35 | 0.75 | 7.5 + 7.9 |
| 40 µs | 24/28 | 0.75 | 8.3 + 9.7 |
| 20 µs, and a tighter target for queueing | 22/28 | 2.1 | 9.0 + 12.5 |
| 55 µs, and 2 or 8 ranges a round | 36/41; 29/33 | 0.75; 0.72 | 7.1 + 7.4; 7.4 + 7.8 |
| 8 ranges, and 2 threads for the feed or 1, not 4 | 29/32; 29/44 | 0.69; 0.56 | 6.5 + 7.7; 5.2 + 7.2 |
| 50 µs, 2 threads, and gossip every 3 ms | 27/31 | 0.66 | 6.2 + 8.1 |

We took 52 µs, 8 ranges, 2 threads and 2 ms. **It is a trade.** The wait's tail and the checks gain: their p99 is under 1 ms for the first time with the whole fleet on one machine.
The median wait is about 3 ms longer, the fleet uses about one core more, and the nodes send 30% more bytes. On 36 machines with 1,200 agents, turns were level with the old way (37/117 against 38/115).

The narrowest gap is a constant, so a faster network does not shorten a round. We could not measure on one.

## What each mechanism is worth

We switched each off in turn at `d8672d4a`, on one machine. Nodes' CPU or links were cut to a quarter for 7 s. Refusals are per 100,000 healthy checks, in the first 2 s and then afterwards.

| | nodes starved | links starved | verdict |
| --- | --- | --- | --- |
| `a6aca4c` | 12.5, then 0 | 1,654, then 0 | |
| all on | 0, then 0 | 8,394, then 632 | **worse than before**; see below |
| no write window | 0, then 0 | 6,801, then 971 | **deleted** in `def32695` |
| direct links never rest after a slow reply | 4,920, then 0 | 8,089, then 2,440 | kept |
| neither of those two | 484, then 0 | 12,258, then 2,253 | |
| the gap never widens | 0, then 0 | 9,005, then 1,451 | kept |
| no waiting for an overdue report | 0, then 0 | 10,658, then 731 | kept, on thin evidence: it is what bounds the queue in the model of `tests/protocol/pacing.rs` |

| | 20,000 revocations, ms | 200,000 | refused in those | verdict |
| --- | --- | --- | --- | --- |
| all on, on a noisy host | 281 | 1,926 | 0 | |
| no long lease ahead of a burst | 315 | 2,281 | 16 | kept |
| ranges are not held until the burst is in force | 335 | 2,017 | 0 | kept; at `b769aff7` it was 344 against 265 |
| no limit on bulk transfers | 299 | 1,908 | 0 | level here, and kept for real networks |

With 9,600 caches on 36 machines, bursts took 1,104 to 1,389 ms with no limit on transfers, and 1,566 checks waited and 625 were refused. With 128 at a time they took 1,042 to 1,202 ms, and 5 waited.
With 64 places that were held for 100 ms they took 1,272 to 1,788, because slow caches kept the places. `a6aca4c` took 911 to 977 on quiet hosts, and 976 to 1,306 with 1,202 refusals on noisy ones.

Holding ranges back for the fleet, the 16-fold rescue and yielding to rescues went in the first commit, so `a6aca4c` is their run. The write window was built for links that cannot carry even the changes.
We did not repeat that case, and nothing slows the writers there now but admission control.

## Starved links

The first design refused 5 times as much as `a6aca4c` there. The trace showed why. The gap grew by an eighth in a round, so it took seconds to follow. Meanwhile each cache's backoff needed
three waves of rescues to get from 200 ms to 1.5 s, and those filled the link. Steps 16 times as large did not help (21,052, then 261, on a busy machine).

The old 16-fold rescue had been right about overload, and wrong only in taking every hiccup for it. **The two differ in how late reports arrive.** After a stall they come in one clump. In overload they keep coming.
So when every report has been late for 40 ms, the gap goes at once to where the last would have been on time, and a node gives its feed's length to a rescue too (`a67dfa45`).
The next run refused nothing, against 2.7 for `a6aca4c`. The scenario leaves a quarter of what a node was sending, so the new build's extra bytes also buy it a wider link.

## A hiccup that became a 250 ms round

That jump repeated the old mistake in a new place. On a noisy host, a trace of the round showed it going from 20 ms to 250 after a single spell of 40 ms, even with no fault, and then taking 2 s to narrow.
Every write in those 2 s waited for a long round. On a quiet host it hardly happened, so we had put it down to the 300 killed servers alone.

`f7910ac5` has all six variants. These are single runs with 1,200 agents on one machine, of 7 s a scenario. Cells are the wait's p99 in ms, and *r* is refusals per 100,000 healthy checks.

| on a quiet machine | 300 killed, twice | links starved | nodes starved |
| --- | --- | --- | --- |
| as before | 226, 278 | 1,016 | 469 |
| jump only after 100 ms | 276, 372 | 1,490 | 674 |
| only after 200 ms | 211, 264 | 1,664, r 9 | 853 |
| jump only as far as the node's own probe is late | 282, 227 | 1,054 | 355 |
| count no report as later than that probe | 353, 195 | 1,285 | 480 |

| beside 64 threads that spin for 70 ms in every 3.1 s | steady | storm | 300 killed | links starved | nodes starved |
| --- | --- | --- | --- | --- | --- |
| as before | 158 | 370 | 639 | 2,531, r 23 | 1,067 |
| jump only as far as the node's own probe is late | 79 | 99 | 333 | 1,250 | 634 |
| narrow 6 times as fast after a jump | 63 | 102 | 286 | 2,176, r 5 | 615 |
| **widen by at most 3 times in each spell** | 79 | 100 | 291 | 1,523 | 605 |

Waiting longer before the jump costs real overload too much. The probe does as well as the cap, but it would not see a bottleneck beyond the node's own link, and it ties two mechanisms together.
We took the cap, which is one line. It changes nothing where a round is over 83 ms already, as with 9,600 caches.

## A gap that kept the nodes full

The first repeated runs, on 106 machines, were far worse than on 36. There a packet cost more, and the host stole 2 to 3 cores from one node. These are single runs with 9,600 caches, all with that node.

| the gap widens | steady | storm | refused, of 20 to 40 million |
| --- | --- | --- | --- |
| `a6aca4c` | 387/612 | 1,116/1,676 | 0, 0 |
| while the median report queues for a quarter of a round (`870c533d`) | 1,197/2,868 | 1,805/4,990 | 5,044; 9,418 |
| while 8 reports in a row queue for a sixteenth | 493/1,300 | 624/1,281 | 0, 0 |
| the same, for a fortieth | 325/644 | 629/1,311 | 0, 0 |

**A gap that settles on the median keeps the node's queue half full for ever.** The nodes' echoes took 25 to 45 ms, connections between nodes timed out, and the caches' moves left one node with 638 subscribers and another with 3,041.
The median had seemed the right signal because it ignores slow servers. But a queue at the node delays *every* report, so the right signal is the quickest of several, as in CoDel. With that, the target can be small without
crowded servers counting. We took 16 reports and a thirty-second, widening by a quarter in a round and narrowing by an eighth (`2444e9e1`). The last two rows narrowed by a sixteenth, and were switches that were not committed.
With 1,200 agents beside the same bad node, a thirty-second gave a storm 81/168 with 8 reports in a row and 73/157 with 24, and an eighth gave 69/207.

## Wrong guesses

**That a heartbeat may be a fraction of the lease.** The cache takes the time between renewals for delay, so the lease fed on itself. A unit test ran to 1.3 s in perfect calm, and the simulation found
it again behind a distant feeder. Renewals are now spaced by the feeder's length alone.

**That turns which nobody uses are free.** In overload most subscribers are stuck, and the rest got their turns, one each millisecond. A model of one bottleneck queued 2.5 s that way. No subscriber is now sent to much faster than once a round.

**That a small target for queueing is the careful choice.** At a sixteenth of a round, the 7 ms for which crowded servers queue for their own cores widened the gap for nothing. At an eighth, builds beside the benchmark took the wait to 168 ms. So we took a quarter, and [that was wrong too](#a-gap-that-kept-the-nodes-full).

## What is still weak

- **A crowded server machine can tip over.** With 320 private caches on 3 cores, of which the host stole 0.9, one steady run waited 1,058/1,706 and refused 1.2% of checks, as suppressed.
  The old design sent such a fleet half as many messages, by accident.
- **9,600 caches are at what 5 nodes can feed there.** With the gap fixed at 42 µs, a storm refused 1.9% of checks.
- **The limit on transfers is loose.** A place is given up after 50 ms, so that slow caches cannot stall a burst. By reading, 80 kB for each cache then still queue on a link of under about 1.6 Gbit/s.
- **A feeder cannot tell its own overload from that of a machine which it shares.** When 300 agents restart beside the nodes, its round grows to 250 ms, and [that row is missed](runs/release-0.1.md#on-one-machine).
- **The feed remembers less of the log.** Ranges are 8 times as many, and each has a header. By arithmetic, a large fleet's 256 MiB now hold about half an hour at 500 changes a second, where they held hours. A cache that is away for longer loads a snapshot.
- **A fleet's start is rough.** New caches ask directly until their feed is up, and 9,600 of them take about 4 s to settle.
