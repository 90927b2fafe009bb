# How often to send a range

**Decision.** A feeder sent each range of changes to all its subscribers at once. It then paused for five times as long as they had queued behind each
other.

**Status: replaced** by [one control loop](one-control-loop.md), in which subscribers take turns. The main finding still holds: the feed's cost is the
number of times that caches are woken.

All figures here are ours, from `inforce-lab bench steady`, **one run each** of 5 to 8 s, taken to choose a
direction. [benchmark-runs.md](runs/benchmark-runs.md) has the repeated runs. *Full* is 1,200 agents and 9,600 workers on a
32-core virtual machine of its own. *Part* is 450 agents on 12 cores of a busy one. Waits are p50/p99 in ms.

## The problem

The baseline waited 25 µs for each follower between ranges: 10 ms at full size. The guess behind it was
that a range costs a cache about 20 µs, as it does when one process is kept warm. With 50 servers all was
well. At full size the first run waited 252/536 ms, and a restart wave had 5% of healthy checks refused.

The profile was flat: no function above 5%, and the same work taking 31 µs a range with 200 agents and
about 90 µs with 450. The cost is that of waking a process whose caches and TLB are cold. A bare process
that only reads a frame and replies, the benchmark's floor, costs most of that too. So tuning the agent
could gain little; linking with fat LTO took the build from 64 s to 310 s and did not stop the overload.
What counts is the number of wake-ups, and the pause decides that.

## The options

| pause | where | wait | agents' cores | |
| --- | --- | --- | --- | --- |
| fixed, 10 ms | full | 324/669 | 10.5 | saturated; checks refused |
| fixed, 20 ms | full | 73/185 | 9.9 | |
| fixed, 20 ms, on a common beat | full | 36/123 | 9.7 | |
| 10 × the median queueing | full | 56/91 | 6.0 | |
| 20 × | full | 67/113 | 4.6 | |
| *after the workers' load was made cheaper, and on a quieter host:* | | | | |
| fixed, 16 ms, on a common beat | full | 24/41 | 10.7 | |
| 3 × the median queueing | full | 29/163 | 10.0 | at the edge |
| 5 × | full | 26/41 | 9.4 | |
| 2 ×, on a common beat | full | 27/46 | 10.4 | |
| 3 ×, on a common beat | full | 28/47 | 8.3 | |
| 8 × | part | 25/43 | 3.2 | |
| 3 ×, on a common beat | part | 26/45 | 3.3 | |

**A fixed pause** can be as good as any, on the machine that it was tuned for. But 10 ms and 16 ms are the
difference between collapse and the best result, and the right value depends on cores, network and load.

**A measured pause** (commit `0937f27`) asks how long followers queue behind each other for a range, and
rests a multiple of that. It never saturated the fleet with a factor of 5 or more, so we kept it.

**A common beat** (commit `ed2c786`, since removed). A write waits for the last of three feeders, so
independent pauses cost it three quarters of a pause on average, and a shared one only half. The first
trial looked like a large gain. That was the fixed pause sitting at the edge of saturation. With a measured
pause the two were level at equal cost: waking all 1,200 at once lengthens the fan-out by what the beat
saves. It needed the wall clock and a field in the gossip, so it went. On separate machines it might still
win a quarter of a pause; we did not measure it there.

## What went wrong with the first estimator

It took each link's quickest report as that link's network time, and started from zero. With 3,600
private caches the first pause was far too short; caches fell behind and changed feeders; every new link's
first report counted as no queueing at all; and the estimate stayed near 0.5 ms while waits reached 11 s and
83% of checks were refused. Now the estimate starts high and falls, a link's first reports are not counted, and
it follows the lower quartile, so that frozen followers do not lengthen everybody's pause. The pause is five times that;
eight left half the machine idle at a p50 of 40 ms.

## A wrong guess about real networks

A run on 20 machines showed the wait doubled, and we blamed the estimator for taking jitter for queueing. We capped the
pause at 80 µs a follower. The cause turned out to be the hosts taking processor time from the nodes' machines, and the
cap did harm wherever cores are few. It is 500 µs again:

| | cap of 80 µs | cap of 500 µs |
| --- | --- | --- |
| 75 agents on 2 cores | 50/90 | 32/62 |
| 150 agents on 4 cores | 18/33 | 21/37 |
| the same at 5,000 changes a second | 80/204 | 64/161 |
| 1,800 private caches on 6 cores, 2 s lease | 2,160/4,413, and 39% refused | 234/388, none refused |

## Starting high was a tail of its own

The estimate started at the longest pause, 250 ms, and did not move until each link had reported eight times. A profile showed a new fleet nearly idle for its first 1.25 s of writes, and that
run's p99 was 231 ms where the one before, already warm, had 33. The estimate is now kept by the follower and starts at 100 µs each, which is 40 ms for the whole fleet and still 250 for 9,600 private caches.
