# Runs of the benchmark

Every measurement, misses included, each with its commit and machine. [docs/performance.md](../../docs/performance.md) has the current figures.

## Adaptive leases on one machine

`cb79c29`, `b708eb6` and the baseline took turns under `cb79c29`'s driver, with the command and the setup of [docs/performance.md](../../docs/performance.md). No answer was stale, wrong or unverified.
Cells are the wait's p50/p99/longest in ms, and then the healthy checks that waited (w) or were refused (r), if any, of 13 to 16 million.
Time ran out before `slow`, `frozen-workers`, `flood`, `hostile`, `floor` and the starved scenarios, and the baseline played only 3.

| | `cb79c29`, run 1 | 2 | 3 | `b708eb6`, run 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| CPU-seconds that the host stole | 12 | 10 | 3 | 9 | 79 | 6 |
| the warm-up, discarded | 26.9/207/239, w 333 | 27.4/39.3/46.8 | 24.9/35.6/40.9 | 24.8/35.4/46 | 32.8/59.8/71.5 | 24.8/37.4/57 |
| steady | 27.7/39.1/42.7 | 29.1/43.2/57.8 | 28.1/40.7/44.9 | 26.6/52.2/62.6 | 33.5/62.8/76.9 | 25.9/37.8/45.6 |
| its cores, nodes + agents | 5.5 + 7.4 | 5.6 + 7.2 | 5.4 + 7.2 | 6.3 + 8.9 | 5.9 + 8.2 | 6.3 + 9.0 |
| its agents' memory, GiB | 8.1 | 8.1 | 8.1 | 6.4 | 6.3 | 6.5 |
| its checks' p99: the call, µs; from due | 6.7; 1.44 | 6.7; 1.25 | 6.7; 1.11 | 6.1; 2.49 | 6.1; 3.28 | 6.1; 2.10 |
| storm | 30.3/114/134 | 29.3/108/129 | 29.5/108/130 | 29/420/451 | 34.9/411/442 | 28.1/410/445 |
| rack-cut | 32.8/95.1/141 | 29.5/73.5/110 | 29.1/162/190 | 24.9/445/510 | 28.7/447/522 | 25.5/447/525 |
| restart-killed | 32.6/513/579 | 31.1/388/443, w 3 | 28.9/345/425, w 54 | 26.1/503/526 | 30/524/549 | 25.1/518/548 |
| all answer again; the longest lease | 1,642; 1,500 | 1,740; 524 | 1,410; 1,406 | 1,241 | 1,772 | 1,262 |
| restart | 31.6/376/442, w 265 | 29.8/218/270, w 486 | 28.9/303/357, w 354 | 25.6/164/209 | 31/172/223 | 27.8/162/176 |
| all answer again; the longest lease | 1,458; 1,500 | 1,427; 1,500 | 1,331; 739 | 1,202 | 1,373 | 1,286 |
| bursts of 20,000, in force | 348, 293, w 242 | 224, 214, w 17 | 212, 222, w 15 | 235, 219 | 304, 216 | 210, 212 |
| bursts of 200,000, in force | 2,568, 1,947, w 2 | 1,522, 1,493, w 64 | 1,506, 1,439, w 151 | 1,723, 1,564, r 2,282 | 1,701, 1,648, r 1,706 | 1,480, 1,420, r 2,883 |
| feeder-killed | 36.6/205/283, w 1,056 | 32.4/93.3/172, w 1 | 30.6/154/233, w 40 | 32.2/113/191 | 30.3/162/229 | 27.9/62.2/139 |
| feeder-frozen | 32.7/186/264, w 613 | 35.3/193/253, w 1,474 | 29.9/158/237, w 467 | 28.9/206/273 | 28.4/198/277 | 28.1/198/268 |
| leader-frozen | 30.7/542/623, w 3,012 | 34/265/327, w 1,013 | 31.7/244/322, w 2,518 | 30.4/603/685 | 29.1/626/705 | 28.1/674/755 |
| leader-killed | 31.4/310/389, w 498 | 32.4/276/356, w 637 | 29.8/383/462 | 30.3/214/293 | 29.9/159/238 | 27.8/142/223 |
| agent-paused | 28.4/100/134 | 28.9/111/135 | 27.4/95.1/120 | 27.1/385/410 | 28.3/396/426 | 26.6/388/413 |
| it answers again after | 1.65 | 1.73 | 2.07 | 126 | 128 | 63.7 |
| bursts of 20,000 requests, in force | 1,238, 889, w 1 | 1,117, 797 | 835, 726, w 9 | | | |

| the baseline, which refused nothing | run 1 | 2 | 3 |
| --- | --- | --- | --- |
| CPU-seconds that the host stole | 2 | 2 | 1 |
| the warm-up, discarded | 54.9/166/221 | 52.2/94.8/108 | 49.7/96.6/118 |
| steady | 61.2/115/131 | 57.7/117/160 | 50.5/89.1/109 |
| its cores, nodes + agents | 7.5 + 13.4 | 7.6 + 13.3 | 7.6 + 13.4 |
| storm | 70.1/475/519 | 64.7/479/525 | 64.6/453/484 |
| bursts of 20,000, in force | 385, 314 | 467, 399 | 282, 281 |

**Worse than `b708eb6` in all 3 pairs:** a clean restart wave, a killed leader, and the agents' memory. We profiled none of them.

### The storm of 10 minutes

One run at `d2f5ff7`, with no warm-up, of which the host stole 9 CPU-seconds. The wait's p50/p99 was 28.5/121, its p99.9 4,665, and the longest 5,445.
Of 1,192,518,893 healthy checks, 7,589 waited and **386,635 were refused**: 324 in a million, against a target of 1. No answer was stale, wrong or unverified.

**The cause is not proved**, and we kept no timeline. Workers stalled too: one call took 1.6 s, though a check waits for at most 300 ms, and checks ran up to 3 s late.
A server refused 604 s after its own fault had ended, so there were refusals at the run's very end. Our guess is one stall of the whole machine. The agents'
[synced](../starting.md#real-power-loss) checkpoints share the nodes' disk here, but jitter spreads them over minutes, so they are only a candidate. The storms of 10 minutes on [separate machines](real-machines.md#short-leases) refused nothing.

**A second run did not stall.** It was `cb79c29` with the same seed, for 620 s, to tell a timer from the end of the run. Waits were 31/132 ms, and the longest was 1,285, about 5 s in.
Of 1,232,361,572 healthy checks none was refused, and 1,111 waited. Disk writes rose smoothly, so checkpoints do not come together. The machine's kernel writes dirty pages back after 600 s,
which may have caused the first stall, but doing so refused nothing here. A rare fault of ours is not ruled out.

### Overload, and more caches

Single runs, none beside `b708eb6`. Refusals are per 100,000 healthy checks. The private caches held 50,000 grants, and had no warm-up.

| | commit | wait | refused | CPU-seconds stolen |
| --- | --- | --- | --- | --- |
| steady for 20 s, before the next 2 | `d2f5ff7` | 27/39.8/47.8 | 0 | 1 |
| nodes starved for 20 s | `d2f5ff7` | 229/547 meanwhile, and usual at once after | 0; 5,486 checks of 120 million waited | 2 |
| links starved for 20 s | `d2f5ff7` | 528/1,952 meanwhile, and usual 0.5 s after | **1,154** in the first 2 s, then 0; 6,564 checks waited | 1 |
| 4,800 agents: the warm-up; steady | `d2f5ff7` | 137/650/723; 104/373/421 | 0; 217 checks waited in the warm-up | 34 |
| 9,600 private caches | `d7f14a6` | 317/555/607 | 0 | 91 |
| | `bfdd08a` | 273/646/706 | 0 | 61 |
| | `d2f5ff7` | 205/308/359 | 0 | 1 |
| | `cb79c29` | 200/374/449 | 0 | 0 |
| the same with `--lease 2s` | `bfdd08a` | **no result in 80 s**, though every worker answered after 18 s | | 126 |

### What receipts cost

`3c9ca91` added them. It took turns with its parent under one driver, with 300 servers and 500,000 checks a second, after a warm-up, on a quiet host. Nothing waited or was refused.

| | steady, p50 | steady, p99 | 6 bursts of 20,000 | their median |
| --- | --- | --- | --- | --- |
| before | 9.29, 9.04, 9.36 | 12.7, 12.6, 13.9 | 100, 121, 108, 101, 96, 81 | 100 |
| with receipts | 9.05, 9.05, 8.46 | 12.6, 12.1, 12.0 | 113, 119, 94, 106, 89, 100 | 103 |

Both medians are within the 5% allowed. But the bursts spread by 20% each way, so 6 of them cannot prove it.

## The summary published with `b708eb6`

    SIZE="--seconds 8 --grants 500000"
    inforce-lab bench floor steady restart restart-killed storm frozen-workers slow leader-killed leader-frozen $SIZE
    inforce-lab bench burst burst-singles flood burst-large overload $SIZE

**The setup.** 3 nodes, 1,200 agents and 9,600 workers, all real processes on one 32-core virtual machine (AMD EPYC) that ran nothing else.
The load is 2 million checks and 500 changes a second, with 500 ms leases and 500,000 grants: the only axis below full size.
The commit is `db47874`; rows marked † ran at `c1a6423`, whose nodes and caches are the same.

Each cell is the median of 3 runs, with the worst in brackets. A *wait* lasts from when a write is due until it is acknowledged as in force.
[benchmark.md](../../docs/benchmark.md) defines the scenarios and figures.
**No answer in any run was stale, wrong or unverified.** Unless a row says otherwise, no healthy server refused a check.

| scenario | figure | measured | target | verdict |
| --- | --- | --- | --- | --- |
| baseline: waking 1,200 bare processes | p50 | 8.8 (9.7) ms | | |
| steady | wait p50 | 22 (26) ms | 25 ms | **missed** in 1 run |
| | wait p50 ÷ baseline | 2.6 (2.7) | 3 | met |
| | wait p99 | 33 (38) ms | 75 ms | met |
| | check p99, the call | 6.4 (6.4) µs | 1 ms | met |
| | check p99, from when it was due | 2.2 (2.4) ms | | **over 1 ms** |
| storm: a server fails every second | wait p50 | 29 (38) ms | 50 ms | met |
| | **wait p99** | **416 (427) ms** | 550 ms | met |
| 160 workers frozen a second | wait p50 | 25.5 (30) ms | 25 ms | **missed** in 2 runs |
| | wait p99 | 36 (48) ms | 75 ms | met |
| 10 servers slow or flapping | wait p99 | 35 (61) ms | 100 ms | met |
| | wait p99 in their first 6 s | 426 (428) ms | | |
| 300 servers restarted cleanly | wait p99 | 108 (118) ms | 150 ms | met |
| | all answer again | 990 (1,054) ms | 5 s | met |
| 300 servers killed and restarted | wait p99 | 511 (517) ms | 500 ms | **missed** |
| | all answer again | 1,165 (1,291) ms | 5 s | met |
| the leader killed | longest wait | 250 (277) ms | 1 s | met |
| the leader frozen | longest wait | 885 (887) ms | 1 s | met |
| 20,000 revocations, 1 request † | in force everywhere | **251 (344) ms** | 500 ms | met |
| | check p99, the call | 6.4 (6.7) µs | 1 ms | met |
| | check p99, from when it was due | 20 (25) ms | | **over 1 ms** |
| 20,000 revocations, 20,000 requests † | in force everywhere | 990 (1,249) ms | 1.5 s | met |
| 200,000 revocations † | in force everywhere | 1,706 (2,635) ms | 4 s | met |
| | checks refused in 100,000 | 0 (59) | 0 | **missed** in 1 run |
| 5,000 changes a second † | wait p99 | 90 (105) ms | 150 ms | met |
| overload † | changes a second | 403,000 (315,000) | | |
| | other writes' p99 | 922 (1,466) ms | | |
| | checks refused in 100,000 | 0 (0.13) | 1 | met |

In the steady state the nodes used 6.5 cores and 0.4 GiB in all, the agents 9.6 cores and 6.3 GiB, and the workers 5.7 cores and 24 GiB.

### Why it missed

One machine does the work of 1,200.

- **The median wait.** Agents spend 10% of their CPU time applying changes, and the rest on [being woken](../waking.md). A write also waits
  for the batch interval, and [a shorter interval saturates the machine](../pacing.md).
- **The killed wave.** Among 300 caches, some have just renewed with each node. A write waits out their whole lease, plus its own commit.
- **The burst of 200,000.** Every core is busy, so [some caches fall 2 s behind or renew too late](../bursts.md).
- **Checks from when they were due** include a worker's wait for a core, which 300 workers share.

## The whole fleet on one machine

    SIZE="--seconds 8 --grants 500000"
    inforce-lab bench floor steady restart restart-killed storm frozen-workers slow leader-killed leader-frozen $SIZE
    inforce-lab bench storm --lease 2s $SIZE
    inforce-lab bench burst burst-singles flood burst-large overload $SIZE

Three nodes, 1,200 agents and 9,600 workers, with 2 million checks and 500 changes a second, 500 ms leases and 500,000 grants
(the one axis below full size), on a 32-core virtual machine (AMD EPYC) that ran nothing else. Commit `db47874` and
[the baseline](../baseline.md) took turns under one driver, three runs each, on new data. [benchmark.md](../../docs/benchmark.md) defines the figures.

Cells are the median run, with the worst in brackets, in ms unless said. The machine's host has other tenants: in runs of 140 s it withheld
45, 104 and 10 processor-seconds from the baseline, and 50, 47 and 1 from `db47874`, which flatters the comparison a little.
**No answer in any run was stale, wrong or unverified.** Where no row says otherwise, no check was refused on a healthy server.

| scenario | figure | baseline | `db47874` | target | |
| --- | --- | --- | --- | --- | --- |
| the bare floor | p50 | 9.1 (9.2) | 8.8 (9.7) | | |
| steady | wait p50 | 67 (68) | 22 (26) | 25 | **missed** in one run |
| | p50 over the floor | 7.4 (7.5) | 2.6 (2.7) | 3 | met |
| | wait p99 | 125 (137) | 33 (38) | 75 | met |
| | check p99, the call | 6.7 (6.7) µs | 6.4 (6.4) µs | 1 ms | met |
| | the same from when it was due | 3.9 (4.2) | 2.2 (2.4) | | **over 1 ms** |
| 160 workers frozen a second | wait p50 | 74 (107) | 25.5 (30) | 25 | **missed** in two runs |
| | wait p99 | 145 (311) | 36 (48) | 75 | met |
| **storm** | wait p50 | 82 (96) | 29 (38) | 50 | met |
| | **wait p99** | 457 (459) | **416 (427)** | 550 | met |
| | writes that took over 100 ms | 36% (46%) | 29% (29%) | | |
| | refused in 100,000 | 0 | 0 | 1 | met |
| storm, `--lease 2s` † | longest wait | 1,890 (2,013) | 1,742 (1,746) | 2,000 + steady p99 | met |
| ten servers slow or flapping | wait p99 | 340 (372) | 35 (61) | 100 | met |
| | in the 6 s before, as they begin | 471 (493) | 426 (428) | | |
| 300 servers restarted cleanly | wait p99 | 875 (884) | 108 (118) | 150 | met |
| | refused in 100,000 | 41 (167) | 0 | 1 | met |
| | all answer again | 1,214 (1,234) | 990 (1,054) | 5,000 | met |
| 300 servers killed and restarted | wait p99 | 956 (1,005) | 511 (517) | one lease, 500 | **missed** |
| | refused in 100,000 | 179 (241) | 0 | 1 | met |
| | all answer again | 1,621 (1,843) | 1,165 (1,291) | 5,000 | met |
| the leader killed | longest wait | 855 (901) | 250 (277) | 1,000 | met |
| the leader frozen | longest wait | 959 (1,052) | 885 (887) | 1,000 | met |

† The longest in [the comparison of lease lengths](../lease-length.md) was 2,006.

In the steady state the nodes used 6.5 cores (the baseline's 7.4), the agents 9.6 (13.2) and the workers 5.7 (6.1). The nodes held 0.4 GiB in all (0.6).
**The servers need more memory than the baseline's**: the agents 6.3 GiB (3.6), and the workers 24 (17).

**Bursts and overload.** These runs are of `c1a6423`, whose nodes and caches are the same. In about 90 s the host withheld 69, 22 and 2 processor-seconds
from the baseline, and 12, 7 and 6 from `c1a6423`; most of the baseline's worst figures are from its first run.

| scenario | figure | baseline | `c1a6423` | target | |
| --- | --- | --- | --- | --- | --- |
| 20,000 revocations, one request | slower of two bursts | 348 (631) | **251 (344)** | 500 | met |
| | check p99 within it, the call | 7.4 (7.9) µs | 6.4 (6.7) µs | 1 ms | met |
| | the same from when it was due | 16 (18) | 20 (25) | | **over 1 ms** |
| | bytes a revocation a cache | 4.1 to 4.6 | 4.1 to 4.8 | 8 | met |
| the same as 20,000 requests | slower of two bursts | 1,490 (2,620) | 990 (1,249) | 1,500 | met |
| 200,000 revocations | slower of two bursts | 2,347 (3,639) | 1,706 (2,635) | 4,000 | met |
| | refused in 100,000 | 4,707 (8,878) | 0 (59) | 0 | **missed** in one run |
| 5,000 changes a second | wait p99 | 237 (299) | 90 (105) | 150 | met |
| overload | thousands of changes a second | 665 (440) | 403 (315) | | **60% of the baseline's** |
| | other writes' p99 | 7,239 (9,735) | 922 (1,466) | | |
| | attempts turned away | 6 to 24 | 223 to 235 | | |
| | the nodes' memory in all, GiB | 2.8 (2.9) | 1.5 (1.5) | | |
| | refused in 100,000 | 0 (143) | 0 (0.13) | 1 | met |

**Why the misses.** One machine does the work of 1,200. We could not profile that machine, so the profiles are of `67e3452` at full size on another (32 cores, Intel Xeon),
one run each. It missed as well, under the profiler: steady 26/**94** ms, a killed wave's p99 502 ms, and 200,000 revocations in 2,612 ms with 9 in 100,000 refused.

| cores used by | steady | the busiest half second of a wave | of a burst of 200,000 |
| --- | --- | --- | --- |
| the agents' own threads | 10.0 | 7.5 | 4.1 |
| their spare threads: loading, receiving and applying | | 4.7 | 17.7 |
| the workers, and processes that are starting | 7.2 | 11.6 | 6.6 |
| the nodes' feeds and leases; their handshakes | 3.7 | 2.1; 1.5 | about 1 |
| nothing | 8.7 | 2.7 | under 0.4 |

- *The median.* A tenth of an agent's time goes on applying changes; the rest is [the cost of being woken](../waking.md), cold. Waking 1,200 bare processes once takes 9 ms, and a write also waits
  for the pause between ranges. A shorter pause saturates the machine: [pacing.md](../pacing.md) has twelve attempts.
- *The burst of 200,000.* Every core is taken, so some caches fall 2 s behind or renew too late. [bursts.md](../bursts.md) has what was tried.
- *The killed wave.* Among 300 caches, some had just renewed with each node, so a write waits out a whole lease, and its own commit besides. Successors would cut that short, but 300 take about a second to start here.
- *Checks from when they were due* include a worker's wait for a core, which it shares with 300 others. With no changes at all that p99 was 0.3 to 0.5 ms.

### By the number of caches

    for n in 75 300 1200 4800; do inforce-lab bench floor steady --servers $n --lease 2s $SIZE; done

The same kind of machine, commit `c1a6423`, three runs each. Leases are of 2 s throughout, so that 4,800 caches renew as often in all as 1,200 do by default.
Nothing was refused, stale or wrong. The host withheld 41, 6 and 1 processor-seconds, and every worst wait is from the first run.

| caches | workers | the bare floor, p50 | wait p50 | p50 over the floor | wait p99 | nodes' cores | agents' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 75 | 600 | 1.3 (1.6) | 5.5 (6.7) | 4.2 (4.2) | 7.8 (9.9) | 4.4 | 3.6 |
| 300 | 2,400 | 3.1 (3.4) | 10.0 (10.5) | 3.1 (3.2) | 14 (16) | 5.6 | 6.4 |
| 1,200 | 9,600 | 10 (12) | 25.4 (32) | 2.4 (2.8) | 37 (210) | 5.7 | 8.2 |
| 4,800 | 9,600 | 40 (48) | 103 (153) | 2.6 (3.2) | 209 (263) | 6.9 | 11.9 |

At 1,200 these runs **missed** the targets above: the median's twice, and the p99's once.
From there to 4,800, four times the caches wait four times as long, and so does the bare floor. The nodes' processor time hardly grows, because they send
ranges less often as caches queue for them. The agents use more than the nodes do, and on one machine relays would take their time from the same cores.
If the fan-out were the limit, more feeders would help. On a quicker machine (Intel Xeon), with `7925cac` and 4,800 caches, five nodes were no better than three: p50 74 to 82 ms against 61 to 82,
and p99 105 to 281 against 87 to 270 (one fleet each, three scenarios). The agents used 14 to 17 cores. **So no relays were built.**

### Deep: 60 million grants

    inforce-lab bench burst restart-empty --shape deep --seconds 8

On the 11 servers of 8 workers that fit, three runs each, in turn. No healthy server refused, and no answer was stale, wrong or unverified.
The host withheld less than a processor-second from each.

| | baseline | `c1a6423` | target | |
| --- | --- | --- | --- | --- |
| the import | 83 (83) s | 66 (67) s | 180 s | met |
| 20,000 revocations, slower of two bursts | 89 (94) | 78 (87) | 150 | met |
| check p99 within it, the call | 53 (55) µs | 59 (59) µs | 1 ms | met |
| the same from when it was due | 1.0 (3.8) | 1.6 (3.3) | | **over 1 ms** in two runs |
| bytes a revocation a cache | 5.1 to 5.2 | 5.1 to 5.3 | 8 | met |
| three servers restarted with empty disks answer again | 1,326 (1,754) | 1,188 (1,348) | 5,000 | met |
| the wait meanwhile: p99; longest | 9.2 (9.8); 18 (19) | 8.9 (11); 17 (19) | | |

### Private caches

    inforce-lab bench steady restart storm frozen-workers burst --shape private --lease 2s --seconds 6

9,600 private caches, with 50,000 grants, leave this machine almost nothing to spare. Three runs each, in turn, of about 70 s; the host withheld
6, 0 and 0 processor-seconds from the baseline, and 4, 1 and 0 from `043294a`. No answer was stale, wrong or unverified.

| scenario | figure | baseline | `043294a` | target | |
| --- | --- | --- | --- | --- | --- |
| steady | wait p50 | 2,284 (3,109) | 236 (329) | | |
| | wait p99 | 3,753 (5,363) | 381 (858) | 500 | **missed** in one run |
| | refused in 100,000 | 3,446 (20,057) | 0 | 1 | met |
| | check p99, the call | 6.7 (6.9) µs | 6.1 (6.7) µs | 1 ms | met |
| | the same from when it was due | 11 (20) | 24 (71) | | **over 1 ms** |
| 300 servers restarted cleanly | wait p99 | 4,483 (10,045) | 1,249 (1,522) | | |
| | refused in 100,000 | 24,485 (38,335) | 0 | 1 | met |
| | all answer again | 6,237 (8,770) | 4,730 (5,934) | 5,000 | **missed** in one run |
| storm | wait p99 | 4,961 (6,200) | 1,989 (1,992) | | |
| | refused in 100,000 | 7,125 (14,233) | 0 | 1 | met |
| 160 workers frozen a second | wait p99 | 4,097 (6,210) | 1,978 (1,985) | | |
| | refused in 100,000 | 2,476 (4,306) | 0 | 1 | met |
| 20,000 revocations | the burst | 3,989 (12,564) | 1,916 (2,116) | | |
| | refused in 100,000 | 18,162 (67,718) | 158 (11,686) | 1 | **missed** |
| | check p99 within it, the call | 8.2 (8.2) µs | 6.9 (7.2) µs | 1 ms | met |
| | the same from when it was due | 84 (6,711) | 336 (537) | | **over 1 ms** |

In the steady state the nodes used 7.2 cores (the baseline's 6.6), and the workers with their caches 19.3 (21.1). **The workers need more memory than the baseline's**, 38 GiB
against 24, and their checks wait longer for a core. Above 1,200 caches the benchmark raises the nodes' priority, for the baseline too: here by nine steps.
[The journal](../shared-or-private.md) compares private caches with shared ones, and tells how earlier versions collapsed at this size.

**Why the misses.** The machine is all but full before anything happens. In a profile of `043294a` with 5,600 caches on 20 cores of another (Intel Xeon, one run), the caches' threads used 9.5 cores,
the checks 3.5 and the nodes 4, and 2.5 were idle. A burst then needs 1.2 ms in every cache, most of it for applying, and gets 7 cores, while caches that have finished use 6 more to keep their leases.
With a lease of 2 s, a cache that is a second and a quarter behind must refuse. [waking.md](../waking.md) has what was tried.

## One server's index at full size

`a6aca4c` is the last commit that has this command.

    inforce-lab bench index                                  # 60 million grants, 3 million subjects
    inforce-lab bench index --uuid --resources 20000000
    inforce-lab bench index --subjects 25000 --resources 100000    # about what each of 1,200 caches holds

No cluster takes part: one writer and one worker share a region under `/dev/shm`. The data is new in each run, and
uneven: half the subjects hold seven grants or fewer, one holds 500,000, and one resource has a million holders.
Four checks in five are allowed, and every answer is verified. The floor is one clock read and one lookup in a plain
hash table of the same grants, taking turns with the index in the same run.

Each range is over three runs on a 32-core virtual machine that was **oversubscribed two to five times** by other work.
Compare with the floor rather than with another machine.

| 1 million resources, names of 20 bytes | measured | floor | target |
| --- | --- | --- | --- |
| memory for all workers, after an import or a restart | 536 to 552 MB | | 700 MB |
| after bursts of 200,000 | 629 to 633 MB | | 700 MB |
| growth through 10 million more changes with 240,000 new names, a worker frozen | none | | flat |
| direct check, any subject, p50 | 1.55 to 1.74 µs | 1.41 to 1.51 µs | 1.5 × floor: 1.10 to 1.15 |
| the same, Zipf subjects | 1.33 to 1.45 µs | 0.97 to 1.16 µs | 1.19 to 1.37 |
| the same, only the subject with 500,000 grants | 1.47 to 1.60 µs | 1.03 to 1.13 µs | 1.37 to **1.51** |
| direct check, any subject, p99 | 2.6 to 3.1 µs | 2.0 to 2.2 µs | 5 µs |
| through two groups, a role and a parent, p99 | 2.8 to 3.3 µs | | 20 µs |
| p99, direct and nested, while bursts are applied | 2.4 to 3.0 µs, 3.1 to 3.9 µs | | 10 µs, 40 µs |
| while a checkpoint is written | 2.4 to 2.9 µs, 3.2 to 3.9 µs | | 10 µs, 40 µs |
| while the tables grow | 5.8 to 6.1 µs, 6.4 to 8.7 µs | | 10 µs, 40 µs |
| a new worker's first 100,000 checks, p99 | 10 to 11 µs | | |
| applying 20,000 revocations of 20,000 subjects, median of 30 | 12 to 17 ms | 12 to 15 ms | 25 ms |
| the same, worst of 30 | 20 to **106 ms** | 22 to 150 ms | 25 ms |
| applying 20,000 of the largest subject, median | 4 to 8 ms | 8 to 15 ms | about the same |
| applying one revocation: of any subject; of the largest | 1.2 to 1.6 µs; 2.5 to 4.1 µs | 1.6 to 2.0 µs; 1.1 to 1.4 µs | about the same |
| applying five | 3.2 to 4.7 µs | 3.6 to 5.8 µs | |
| a revocation on the wire, in a burst of 20,000 | 5.0 B scattered, 3.2 B of one subject | | 8 B |
| writing a snapshot of 356 to 359 MB | 0.4 to 1.1 s | | |
| loading it | 0.9 to 1.4 s | 0.2 to 0.5 s to copy it | a restart in 2 s |

The worst bursts missed their target on this busy machine, and the floor's worst were as slow. While the tables
grow, and in a new worker, the tail is about two and four times its usual length; the likely cause is the page faults with
which a worker first touches memory. Growth never stops a check, but it stops the *writer*, for 46 to 101 ms
at 1.5 million names. It happens each time the number of names has grown by half.

| 20 million resources, UUID names | measured | floor |
| --- | --- | --- |
| memory after an import or a restart; after bursts | 2,476 to 2,508 MB; 2,667 to 2,679 MB | |
| direct check, any subject: p50; p99 | 1.7 to 2.0 µs; 2.7 to 3.2 µs | 1.4 µs; 2.0 to 2.1 µs |
| through two groups, a role and a parent, p99 | 4.0 to 5.3 µs | |
| direct check while bursts are applied, p99 | 3.1, 3.5 and 16.8 µs | |
| applying 20,000 revocations: median; worst | 10 to 17 ms; 30 to 55 ms | |
| loading a snapshot of 1.44 GB | 3.8 to 4.3 s, so **no restart within 2 s** | |
| the writer's pause when the table grows, at 30 million names | 0.8 to 1.0 s | |

With 450,000 grants, a region takes 12 MB, 20,000 scattered revocations take 4.4 to 4.9 ms, 200,000 take 8.5 to 9.3 ms,
and five take 2 µs.

**Sizing `/dev/shm`.** Allow twice the region, so that the state can grow and shared memory is never full. An agent frees the
old region before it loads a new one, even if idle workers still map it. Each worker also has page tables of 0.2% of the region, which the figures above leave out.

## A cluster at full size

    inforce-lab bench scale                 # a file in the order of its subjects
    inforce-lab bench scale --shuffled      # the worst order for the index

Three nodes and two agents, with 500 ms leases, take 60 million grants (3 million subjects, 1 million resources, names of
about 20 bytes) from a 3 GB file. All the while a canary grants and revokes, one change at a time, and checks every
millisecond. Its longest wait shows what each phase costs the other administrators.

The ranges are over three runs of commit 7ed3df3 on a 32-core virtual machine that ran both commands at once and nothing
else. The runs were cut off after four minutes, so the rows below the third are from the shuffled ones only, with
`--requests 300000`, and the last two rows from two of those. **No run refused a check, gave a stale answer or had an election.**

| phase | time | the canary's longest wait | target |
| --- | --- | --- | --- |
| import, killed halfway and resumed | 122 to 134 s | 262 to 485 ms | 180 s |
| the same, shuffled | 147 to 161 s | 339 to 590 ms | 180 s |
| 250,000 revocations in one request, and then as many grants | 2.0 to 2.5 s for both | 559 to 638 ms | no election, no refusal |
| 300,000 single requests, with a snapshot on each node | 16 to 18 s | 113 to 191 ms | no stall |
| 20,000 grants fall due, until they are denied | 0.06 to 0.08 s | 27 to 31 ms | 1 s |
| a killed agent answers again, from its checkpoint | 1.0 to 1.1 s | 80 to 93 ms | 2 s |
| a new agent answers | 1.0 to 1.2 s | 7 to 53 ms | 10 s |
| a search of all 3 million subjects' names | 0.3 to 0.4 s | 8 to 45 ms | |
| export | 19 to 21 s | 89 to 126 ms | |
| a killed node serves again | 5.6 and 9.2 s | 179 and 200 ms | |
| a node with an empty disk serves again | 6.5 and 8.2 s | 100 and 115 ms | |
| the most memory that any node ever had resident | 2.2 to 2.6 GB | | 4 GB |

At rest the canary's median wait was 2 to 3 ms and its longest 3 to 246 ms, so waits below a quarter of a second say more
about the machine than about the phase. An import or a largest request does hold up other writes, because the log is one queue.

**On a busy machine the targets were missed.** One run with the machine oversubscribed three to six times took 261 s to
import (shuffled) and 5.3 s to restart an agent; an earlier version, at three times, took 218 s and 1.4 s, and
refused 3,247 checks, which led to [a fix](bugs-found.md) in the fencing policy. Those two runs
are the only ones that filled an hour's retry ids, 1.8 million: a node's peak was 2.2 and 2.3 GB. Each id takes about 50
bytes, so ten times the rate would need 0.8 GB more, which we did not measure.

A cache has under two seconds to receive and apply a request before it refuses, or the write's wait would have no bound. The
heaviest request there is, half a million new names of 100 bytes, needs about 0.4 s of processor time for that, from the
node's encoding to the cache's publishing, in a debug build. On two cores shared by five processes no check was refused; with four or more
busy loops on the same two cores, checks were refused until the cache had caught up.

The nodes' state alone, without log or network, was measured by `cargo bench -p inforce-ledger --bench full_size` (last in `a6aca4c`); see
[the journal](../ledger.md).

## On separate machines

The whole fleet on two sets of virtual machines: three nodes of 8 cores, the load, and 1,200 agents with 9,600 workers on ten more of 8 cores, or on 29 of 4.
500,000 grants, 500 changes and 2 million checks a second, leases of 500 ms, 12 s a scenario. Two commits took turns, three runs each. The round trip was 2 ms
at best, through tunnels that use the machines' own cores. The hosts took 0.9 to 2.1 cores from the worst server's machine and 0.5 to 2.5 from the worst node; **among the 33, also 1.3 to 2.1 of the load's four**.
Processors differ by up to a factor of two between machines. Waits are in ms.

| | 14 machines: `28e2c52` | `043294a` | 33 machines: `28e2c52` | `043294a` | target |
| --- | --- | --- | --- | --- | --- |
| steady, p50 | 43, 68, 35 | 45, 44, 40 | 93, 96, 80 | 75, 67, 80 | |
| steady, p99 | 73, **135**, 49 | 70, 78, 88 | **143, 176, 128** | **120, 114, 122** | ≤ 100: **missed** on 33 |
| storm, p99 | 415, 429, 410 | 440, 420, 434 | 449, 478, 475 | 438, 456, 467 | ≤ 600 |
| the slowest of three bursts of 20,000 | 255, 210, 257 | 328, 272, 245 | 564, 448, 378 | 301, 362, 607 | ≤ 1,000 |
| 300 servers restarted at once, p99 | 130, 74, 154 | 174, 101, 79 | 418, 312, 383 | 360, 271, 179 | |
| and all answering again after | 713, 774, 979 | 803, 784, 814 | 828, 986, 748 | 776, 705, 716 | |
| checks refused on healthy servers | 0 | 0 | 0 | 0 | ≤ 1 in 100,000 |

A write waits for the slowest machine. With the five that lost most to their hosts left out of the 33, [the steady p99 was 59 to 90](real-machines.md#who-is-slow).
No answer in any run of this section was stale, wrong or unverified. At `043294a` a check's p99 was 7 to 9 µs, and 0.8 to 5.8 ms from when it was due, with 80 to 120 workers on each core. A node used about one core.
**The run on 300 machines has not been made**: no more than 36 were to be had.

The same fleet on an earlier set of 16 machines, by the length of the lease, with a figure for each run. The kernel was new enough to let links resend after 20 ms (Linux 6.15).

| network | commit | lease | steady, p50 | steady, p99 | storm, p99 | healthy checks refused in 100,000, worst scenario |
| --- | --- | --- | --- | --- | --- | --- |
| clean | `63fb664` | 250 ms | 69, 71 | 143, 199 | 285, 246 | 0.2, 0.9 |
| 1% lost each way, 5 ms of jitter | `c1b6728` | 500 ms | 451 | 706 | 706 | **38** |
| the same | `63fb664` | 500 ms | 117, 119 | 341, 266 | 593, 441 | 0, 0 |
| the same | `63fb664` | 250 ms | 129 | 329 | 386 | 0.3 |

500 ms stays the default: it refused nothing, and 250 ms refused something in every run. On an older kernel, a network that loses packets wants `--lease 1s`.
[The journal](real-machines.md) has the earlier runs.

**With 60 million grants**, on 96 agents and 768 workers over 11 or 12 machines (`08dc938`). In six runs, bursts of 20,000 were in force in 90 to 191 ms, and
no check was refused. Then 24 servers at once were restarted with empty disks, which the nodes' links bound unless agents [share the snapshot](../sharing-snapshots.md).
Each row with sharing is six waves in three runs; those without are from earlier runs, on 16 machines.

| a node's link | | the 24 answer again | writes' p99 meanwhile |
| --- | --- | --- | --- |
| 1 Gbit/s | each from a node | **26 to 29 s** | 1,229 to 2,507 ms |
| | `--share`, one machine with a slow link | **6.9 to 14.7 s** | 67 to 106 ms |
| | `--share`, without that machine | 3.9 to 4.7 s, and once **5.3 s** | 96 to 101 ms |
| not limited | each from a node | **5.7 to 15.5 s** | 90 to 225 ms |
| | `--share`, one machine with a slow link | **7.4 to 13.5 s** | 35 to 98 ms |
| | `--share`, without that machine | 3.0 to 4.5 s | 37 to 68 ms, and once 272 |

The target is 5 s, and nearly all the time is the transfer. The slow machine received 46 MB/s from any one other, at which 320 MB take 7 s; we left it out only after seeing that.
**A slow server also holds up those that load from it.** Refusals after the 5 s count as a healthy server's: up to 1,653 in 100,000 with that machine, 0.07 without it, and 9,600 without sharing.

## Beside OpenFGA

These runs used `inforce-lab bench openfga`. `a6aca4c` is the last commit that has it.

One 8-core virtual machine that ran nothing else, over loopback: 500,000 grants, 500 changes and 2,000 checks a second, 15 s a scenario,
three alternating runs on the same data. Cells are the median run, with the worst in brackets. OpenFGA 1.18.1 is two instances on
one PostgreSQL 15 (fsync on, 4 GB of buffers), over plain HTTP. inforce is three nodes and two servers, with TLS between them.

| | inforce | OpenFGA, cache off | OpenFGA, cache on |
| --- | --- | --- | --- |
| stale answers in 30,000, steady | 0 | 0 | 1,132 (1,133) |
| a change, p50 | 3.1 (3.3) ms | 2.4 (2.5) ms | 2.3 (2.6) ms |
| a change, p99 | 6.1 (7.9) ms | 5.4 (10.0) ms | 6.0 (6.2) ms |
| a check, p50 | 1.7 (1.7) µs | 1,050 (1,110) µs | 918 (1,020) µs |
| a check, p99 | 12 (12) µs | 2,880 (4,720) µs | 2,620 (3,010) µs |
| the same from when it was due | 0.98 (1.02) ms | 3.3 (5.5) ms | 3.3 (3.8) ms |
| a check during a burst, p99 | 13 (13) µs | 50 (59) ms | 42 (44) ms |
| 20,000 revocations, of nine bursts | 63 (77) ms | 1,217 (1,688) ms | 1,107 (1,299) ms |

OpenFGA's single changes are quicker, and with its cache off it was never stale. A check of OpenFGA is a request to a server and one of inforce
is a local call, so that row compares two architectures, not two evaluators; over gRPC OpenFGA would do somewhat better. Its bursts
are 200 requests of 100, its default limit, eight at a time. A quarter of the checks ask about a recent change, so the share of stale answers
with its cache on (10 s, the default lifetime) is far above what ordinary traffic would see.
