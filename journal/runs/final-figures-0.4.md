# The last figures of 0.4 on one machine

Each series had a virtual machine of 32 cores (AMD EPYC) and 128 GiB, which ran nothing else. No build had LTO unless we say so. Every run is given, in order, and times are in ms.
*Withheld* is the seconds that the cores waited for their host. No answer was stale or wrong in a scenario that ended. **One scenario [never ended](#distant-sites).**

## Against 0.3

These are 3 alternating pairs of `b8d87f4a` and `7f108087`, whose `inforce-lab` drove both. One run was these three commands:

    inforce-lab bench storm burst burst-singles --servers 1200 --grants 500000 --seconds 6
    INFORCE_CLOCK=none inforce-lab bench storm --grants 50000 --seconds 6 --servers 50 --tick 5ms
    inforce-lab bench storm --shape private --grants 50000 --seconds 6

**The host withheld more from 0.3**: 51, 66 and 14 s against 3, 4 and 3, in runs of 2 minutes. That favours 0.4.

| | 0.3 | 0.4 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| 1,200 agents: a storm's median | 34.1, 30.4, 26.3 | 31.6, 32.4, 31.9 | 1.05 | |
| its p99 | 140, 70.8, 92.1 | 47.0, 47.5, 47.7 | 0.52 | 0.6 |
| its longest | 156, 98.3, 145 | 55.2, 54.4, 54.0 | 0.38 | |
| cores of nodes and agents | 14.6, 14.7, 14.9 | 11.3, 11.9, 11.5 | 0.78 | 0.75 |
| a check's p99 from due | 12.1, 2.10, 0.82 | 0.75, 1.05, 0.75 | 0.36 | |
| the slowest burst | 380, 296, 208 | 220, 224, 153 | 0.74 | |
| a check's p99 from due, during bursts | 28.3, 23.1, 26.2 | 24.1, 31.5, 23.1 | 0.92 | |
| 20,000 single revocations | 1,909, 1,534, 1,318 | 1,731, 1,532, 1,247 | 1.00 | 0.4 |
| other writes' p99 | 843, 876, 668 | 391, 529, 471 | 0.56 | |
| a check's p99 from due, during those | 26.2, 30.4, 22.0 | 23.1, 46.1, 24.1 | 0.92 | 0.25 |
| checks in 100,000 that waited, in that scenario | 0.43, 0.55, 1.25 | **10.5, 26.2, 4.83** | 19 | |
| 50 servers without a clock: a call's p99 | 8.13, 7.34, 6.29 | 0.75, 0.66, 0.72 | 0.10 | 0.6 ms |
| CPU time for a check, µs | 264, 270, 275 | 227, 216, 226 | 0.84 | a third |
| a write's p99 | 35.7, 37.9, 33.8 | 31.4, 30.8, 31.1 | 0.87 | |
| 9,600 private caches: a storm's median | 2,834, 991, 903 | 599, 501, 470 | 0.51 | |
| its p99 | 4,287, 1,401, 1,657 | 2,547, 885, 923 | 0.56 | 0.6 |
| healthy checks refused, % | 21.8, 0.09, 1.6 | 0, 0, 0 | | none |

The agents refused no healthy check in either build. The host was calm in all of 0.4's runs, so they do not show whether private caches still [collapse on a busy one](../bugs/private_caches_collapse.md).

    inforce-lab bench writes idle steady rate burst large --length 3s

This had all 32 cores, and the host withheld at most 0.13 s from a run. The loss of 7% in single writes that [we saw earlier](tuned-figures.md#writes) did not recur.

| | 0.3 | 0.4 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| a lone write | 2.64, 2.41, 3.56 | 3.28, 2.75, 2.91 | 1.10 | 0.55 |
| 500 a second: the median | 3.04, 2.92, 3.24 | 2.86, 2.61, 2.22 | 0.86 | |
| the nodes' cores | 1.85, 1.85, 1.88 | 2.14, 1.86, 1.67 | 1.01 | 0.5 |
| single writes a second, thousands | 55.5, 55.9, 48.7 | 51.5, 60.3, 60.4 | 1.09 | 2 |
| the nodes' CPU time for each, µs | 147, 135, 156 | 156, 145, 137 | 0.99 | |
| 20,000 single revocations | 398, 387, 466 | 413, 370, 390 | 0.98 | |
| small writes' p99 beside 250,000 grants | 14.6, 12.1, 13.5 | 14.9, 12.4, 13.8 | 1.02 | |
| that request, s | 2.04, 1.96, 2.09 | 2.14, 2.01, 1.91 | 0.99 | |
| the same p99 beside revocations | 24.2, 15.6, 20.6 | 16.0, 20.6, 13.3 | 0.78 | |
| that request, s | 1.67, 1.63, 2.01 | 1.98, 2.20, 1.71 | 1.19 | |

## Against the first version

`d77fe92` ran its own `inforce bench storm --servers 1200 --grants 500000 --seconds 8`, in turns with the same storm of `1598ff51`, with LTO. **The host was very busy.** Runs lasted 35 to 60 s, and no answer was stale.

| | `d77fe92` | `1598ff51` |
| --- | --- | --- |
| withheld | 456, 316, 383 | 506, 322, 373 |
| median | 808, 855, 967 | 149, 96, 113 |
| p99 | 1,297, 1,504, 1,403 | 946, 254, 300 |
| healthy checks refused, % | 5.9, 6.5, 11.0 | 0.52, 0, 0 |

## Distant sites

    inforce-lab bench steady relay-frozen node-site-frozen --nodes 5 --node-distance 10ms --sites 3 \
        --distances 20ms,85ms,150ms --grants 50000 --servers 1200 --seconds 7

**With 0.4, `node-site-frozen` had not ended in any of 3 runs when we stopped it**, so its answers have no verdict. With 0.2 the whole command took 57 to 71 s. Cells give the median, the p99 and the longest wait.

| build | withheld | steady | a relay frozen | 2 nodes frozen |
| --- | --- | --- | --- | --- |
| `b7db1ab7` | 6 | ended; figures not kept | the same | stopped at 100 s, gone at 150 |
| `b7db1ab7` | 26 | the same | the same | stopped at 100 s, gone at 135 |
| `7f108087` | 5 | 210, 232, 247 | 209, 516, 575 | stopped at 190 s, gone at 211 |
| 0.3 | 1 | 208, 224, 232 | 235, 913, 973 | 216, **36,625**, 36,877, with **21% refused** |

The last two rows refused nothing in their first two scenarios. The proxies were up to 39 ms late with 0.4, and 19, 188 and 1,479 ms with 0.3.

0.4's runs kept 27 to 29 cores busy on average. In 0.3's third scenario one role took 23.7 cores, against 5.8 in its second, and the refusals began only after the first 2 s.
So both builds may fall into one overload, which 0.3 left. We did not find whether the fault is the product's or that of the benchmark, whose proxies share the cores. We kept no logs.

## Other benchmarks, at `b7db1ab7`

These have no pair. The host withheld 4 s from the import, and under 1 s from each other run.

| `taskset -c 0-5 inforce-lab bench reads` | |
| --- | --- |
| a short question to the leader; to a follower | 0.72, 0.68, 0.71; 0.77, 0.81, 0.79 |
| beside two slow ones: the median; p99 | 0.90, 0.95, 1.03; 8.2, 7.9, 8.3 |
| from 64 clients, a second | 25,088, 20,991, 20,239 |
| 500,000 holders by grants; in a store, s | 0.96, 0.79, 1.01; 1.36, 1.42, 1.31 |
| a small store's ReadChanges, the first time; the second | **35, 40, 40; 23, 19, 21** |
| 500 pages of the large store's changes | 525, 537, 588 |
| batches of 100 checks at an agent, a second | 15,546, 15,115, 15,042 |

ReadChanges is slower than [in 0.2](release-0.2-one-machine.md#questions-on-6-cores), where it took 17 to 29 and 3 to 9. We did not look for the cause.

| `sdks/conformance/commits.py`, with PostgreSQL 17 and no fsync there | median | p99 |
| --- | --- | --- |
| `commit 500`: a plain write | 2.82, 2.73, 2.81 | 3.81, 3.71, 4.15 |
| a commit alone | 0.74, 0.71, 0.80 | 1.11, 1.06, 1.40 |
| a commit and a wait for its LSN | 4.33, 4.20, 4.37 | 6.08, 6.20, 6.94 |
| with `remote_apply` | 4.32, 4.21, 4.61 | 5.84, 5.84, 6.48 |
| `stream 5000`: a wait | 7.6, 6.8, 8.4 | at most 24.8, 21.6, 25.4 |

The streams made 4,991 to 4,998 commits a second, and left no difference. `copy 3000000`, once, took 28.7 s and 783 MiB. A start with nothing to change took 16.5 s, and an import 7.9 s. The feed's last fix, `cf13eb00`, came later.

- `bench holds --length 3s`, once: 10,000 holds took the median wait from 2.75 to 2.95 for grants, and from 3.06 to 3.19 for tuples. An agent's CPU time a second went from 42.3 to 44.7, and from 43.6 to 44.0. Closing 2,000 sessions took 32, and 113 at worst.
- `taskset -c 0-15 inforce-lab bench writes import`, once: 60 million grants took 104 s. A node wrote 3.3 GB, and an agent 1.0.
- `bench scopes --tuples 10000 --servers 300`, once: the median wait was 12.70, 12.86 and 12.82 without scopes, and 13.09, 12.82 and 13.51 with 30. **That is twice 0.2's.** Deleting 20,000 tuples took 217, 238 and 211 without, and 192, 166 and 180 with.

## SDKs and OpenFGA, at `2804a647`

The host withheld under 0.2 s from each run. An earlier attempt ran out of time while it was building.

The script of `cargo xtask overhead` ran twice, with `INFORCE_BINARY` naming the release build. Cells are medians.

| a check | short names, ns | addresses and UUIDs | not ASCII | 256 bytes | no clock, µs | the same, 10 to a request |
| --- | --- | --- | --- | --- | --- | --- |
| Rust | 313, 315 | 325, 319 | 322, 321 | 660, 679 | 45.8, 52.4 | 5.9, 5.8 |
| with the decision log | 685, 683 | 727, 673 | 704, 664 | 1,260, 1,322 | 50.5, 46.4 | 7.0, 8.2 |
| Python | 751, 785 | 768, 770 | 766, 759 | 1,124, 1,196 | 47.2, 52.8 | 9.1, 7.5 |
| Node.js | 738, 779 | 776, 771 | 794, 807 | 1,178, 1,232 | 48.0, 51.6 | 7.0, 8.4 |
| Go | 476, 506 | 487, 485 | 483, 499 | 875, 869 | 52.2, 52.3 | 7.5, 8.5 |
| Java | 459, 467 | 478, 481 | 503, 502 | 1,001, 895 | 46.6, 49.3 | 7.7, 6.6 |
| C | 352, 355 | 366, 368 | 377, 373 | 745, 754 | 48.6, 43.7 | 6.3, 6.4 |

    inforce-lab bench models hospital --tuples 300000 --checks 100000 --openfga http://127.0.0.1:8080
    INFORCE_CLOCK=none inforce-lab bench models hospital --tuples 300000 --checks 3000

Each is one run of 3 rounds. OpenFGA 1.23.0 had its defaults, on PostgreSQL 15 with `fsync=on` and `shared_buffers=1GB`. The benchmark times the agent's port only beside OpenFGA, so that has no figure without a clock.

| | inforce | with no clock | OpenFGA |
| --- | --- | --- | --- |
| a worker's check, µs | 2.49, 2.53, 2.34 | 118, 126, 121 | |
| its p99 | 6.16, 7.53, 5.54 | 249, 273, 254 | |
| over HTTP | 0.30, 0.28, 0.27 | | 4.49, 4.61, 4.78 |
| its p99 | 0.59, 0.58, 0.50 | | 9.12, 9.05, 9.32 |
| 20,000 deletions | 162, 153, 165 | 176, 169, 184 | 807, 790, 779 |
| one deletion | 2.71, 2.51, 2.40 | 2.86, 3.16, 3.20 | **2.24, 2.09, 2.02** |

The same OpenFGA took 2.8 to 3.0 for a check when we measured 0.2, with other data and on another machine. The script of `cargo xtask lists` ran once:

| who | a plan's median; p99, µs | page by SQL | by SQLAlchemy | by OpenFGA's ListObjects |
| --- | --- | --- | --- | --- |
| sees none | 7.4; 14.7 | 0.30, 0.15, 0.15 | 0.98, 0.98, 1.16 | 5.15, 4.24, 4.03 |
| doctor | 20.5; 58.0 | 1.02, 1.17, 1.12 | 2.89, 2.78, 2.79 | 5.28, 5.33, 5.49 |
| nurse | 7.8; 19.1 | 32.3, 27.3, 29.4 | 34.5, 35.5, 47.3 | **21.2, 22.0, 23.3** |
| auditor | 14.7; 28.5 | 1.46, 1.44, 3.49 | 3.21, 5.59, 5.40 | 227, 215, 237 |
| officer | 373; 485 | 3.79, 4.62, 4.46 | 6.04, 6.45, 7.77 | HTTP 500 each time |
