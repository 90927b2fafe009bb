# Release 0.2 on one machine

These are all runs of `29b00fa6` (0.2) and `cc27b581` (0.1), built with `cargo build --release -p inforce -p inforce-lab`. Times are in milliseconds, unless a unit is given. No result reported a stale or wrong answer.

Each of two series had a virtual machine of its own, with 32 cores (AMD EPYC) and 128 GiB, which ran nothing else. A series had 3 turns, and `N` in a seed is the turn's number.
In the first series the releases alternated, and 0.2's `inforce-lab` drove 0.1 through `--binary`. The second, from [Distant sites](#distant-sites) on, has only 0.2.

The hosts withheld CPU time, most of all in 0.2's second turn of the first series, and in its first turn of the second. We know only the sum for each turn.

| seconds that the cores waited for the host, and the turn's length | turn 1 | turn 2 | turn 3 |
| --- | --- | --- | --- |
| first series, 0.1 | 2 in 324 | 48 in 236 | 51 in 241 |
| first series, 0.2 | 8 in 254 | **175** in 264 | 23 in 260 |
| second series | **114** in 350 | 8 in 253 | 18 in 295 |

Cells give the turns in order. *Waited* and *refused* count checks in 100,000, on healthy servers. Cores are those of all processes together.

## 1,200 agents

    inforce-lab bench steady storm burst burst-scattered --servers 1200 --grants 500000 --seconds 10 --seed 910N

No healthy check was refused.

| scenario | figure | 0.1 | 0.2 | target |
| --- | --- | --- | --- | --- |
| steady | median | 28.7, 30.1, 33.3 | 25.6, 36.0, 25.2 | 12, **missed** |
| | p99 | 91.6, 39.6, 78.8 | 29.7, 84.6, 29.0 | |
| | longest | 107, 49.2, 87.3 | 34.2, 123, 37.4 | |
| | a check's p99, µs | 6.9, 7.2, 7.9 | 7.4, 7.7, 7.2 | 1 ms, met |
| | the same from due | 0.89, 1.38, 1.70 | 0.72, 4.06, 0.66 | 1, met in 2 of 3 |
| | waited | 0.16, 0, 0 | 0, 0.02, 0 | 10, met |
| | cores | 21.1, 22.9, 23.2 | 20.3, 19.9, 19.4 | no more, met |
| storm | median | 28.5, 29.2, 33.7 | 25.6, 31.8, 25.8 | |
| | p99 | 97.5, 98.7, 103 | 58.7, 79.2, 50.4 | 40, **missed** |
| | longest | 108, 110, 118 | 82.9, 109, 67.4 | |
| | worst wait at a silence, median | 106, 107, 108 | 64.3, 77.7, 64.4 | |
| | the same, longest | 107, 109, 118 | 67.3, 99.8, 67.4 | |
| | worst wait at a crash, median | 107, 107, 110 | 65.3, 92.2, 48.2 | |
| | the same, longest | 108, 110, 117 | 82.9, 109, 65.1 | |
| | a check's p99, µs | 6.4, 6.7, 7.4 | 6.9, 7.2, 7.2 | 1 ms, met |
| | the same from due | 0.69, 0.82, 1.64 | 0.66, 2.62, 0.79 | 1, met in 2 of 3 |
| | waited | 0, 0, 0.005 | 0, 0, 0 | 10, met |
| | a faulty server is back | 124, 106, 106 | 57, 86, 58 | |
| | cores | 21.3, 22.5, 22.5 | 20.0, 20.2, 19.9 | no more, met |
| burst | the slowest burst | 422, 299, 301 | 182, 198, 277 | 120, **missed** |
| | other writes' p99 | 315, 252, 237 | 75.9, 129, 80.1 | |
| | a check's p99 in bursts, µs | 6.4, 6.9, 7.2 | 7.2, 7.4, 7.2 | |
| | the same from due | 13.1, 9.44, 7.34 | **22.0, 35.7, 21.0** | |
| | waited | 0, 0, 0 | 2.10, 3.97, 2.17 | 10, met |
| burst-scattered | the slowest burst | 1,102, 788, 790 | 936, 773, 795 | |
| | other writes' p99 | 965, 653, 695 | 731, 667, 662 | |
| | a check's p99 in bursts, µs | 10.2, 10.8, 10.2 | 9.7, 10.2, 10.2 | |
| | the same from due | 11.0, 9.96, 9.44 | **33.6, 39.8, 26.2** | |
| | waited | 0.18, 0, 0 | 7.53, 7.29, 1.07 | 10, met |

## 9,600 private caches

    inforce-lab bench steady storm --shape private --seconds 8 --seed 920N

Every run ended, and no healthy check was refused. A check's own p99 was 7 to 8 µs. **With no failures, this shape is slower than in 0.1.**

| scenario | figure | 0.1 | 0.2 | target |
| --- | --- | --- | --- | --- |
| steady | median | 185, 191, 257 | 305, 335, 307 | 50, **missed** |
| | p99 | 330, 386, 586 | 444, 583, 560 | |
| | a check's p99 from due | 0.89, 1.64, 3.93 | 30.4, 33.6, 32.5 | 1, **missed** |
| | waited | 0, 0, 0 | 0.09, 0.08, 0.02 | 10, met |
| | cores | 24.1, 24.6, 24.9 | 26.9, 26.9, 26.9 | |
| storm | median | 265, 487, 608 | 420, 470, 566 | |
| | p99 | 1,011, 1,305, 1,570 | 1,044, 922, 1,022 | 150, **missed** |
| | longest at a silence | 997, 674, 1,577 | 1,079, 924, 1,045 | |
| | longest at a crash | 657, 1,310, 1,614 | 916, 936, 1,020 | |
| | a check's p99 from due | 0.89, 3.80, 11.5 | 35.7, 29.4, 29.4 | 1, **missed** |
| | waited | 0, 0, 2.81 | 0, 0.03, 0.38 | 10, met |

## Writes, on 6 cores

    taskset -c 0-5 inforce-lab bench writes idle steady rate burst --length 3s
    taskset -c 0-5 inforce-lab bench writes burst --servers 36 --https --connections 64
    taskset -c 0-5 inforce-lab bench writes burst --servers 36 --https --connections 64 --clients 64
    taskset -c 0-5 inforce-lab bench writes large offboarding

For lack of time, 0.1 ran the last three commands only in its first turn.

| case | 0.1 | 0.2 | target |
| --- | --- | --- | --- |
| one write on an idle cluster, median | 2.38, 2.96, 3.12 | 2.20, 2.57, 2.81 | 1.4, **missed** |
| 500 writes a second, median | 3.57, 3.52, 3.63 | 1.83, 2.08, 2.01 | |
| the same, p99 | 5.30, 5.41, 5.48 | 3.06, 3.03, 3.36 | |
| the same, the nodes' cores | 1.58, 1.56, 1.65 | 1.34, 1.48, 1.48 | 0.4, **missed** |
| single writes a second | 27,505, 23,740, 30,301 | 43,192, 45,874, 44,109 | 2.5 times, **missed** at 1.6 |
| the nodes' CPU for each, µs | 175, 199, 154 | 105, 98, 101 | |
| 20,000 single revocations | 648, 827, 674 | 395, 442, 359 | 250, **missed** |
| the same with 36 servers and TLS | 970 | 594, 806, 542 | 2 s, met |
| the same from 64 clients, s | 3.37 | 2.01, 2.09, 3.14 | 2 s, **missed** |
| small writes' p99 beside 250,000 grants | 491 | 29.1, 20.2, 36.0 | 20, **missed** |
| the latest expiry | 511 | 48.6, 25.4, 40.5 | |
| that request itself, s | 1.20 | 2.27, 2.07, 2.16 | |
| small writes' p99 beside 250,000 revocations | 471 | 49.5, 44.8, 43.0 | 20, **missed** |
| the latest expiry | 497 | 67.8, 44.7, 46.5 | |
| that request itself, s | 1.42 | 1.71, 1.57, 1.79 | |
| small writes' p99 beside 10 costly offboardings | 32.4 | 11.3, 11.5, 12.8 | 20, met |
| the latest expiry | 81.8 | 11.2, 11.6, 13.3 | |
| those offboardings themselves, s | 0.34 | 1.46, 1.24, 1.44 | |

## Questions, on 6 cores

    taskset -c 0-5 inforce-lab bench reads

| case | 0.2 | target |
| --- | --- | --- |
| a short question to the leader, median; p99 | 0.65, 0.78, 0.61; 1.00, 5.41, 0.84 | 0.5, **missed** |
| to a follower | 0.72, 0.95, 0.71; 0.99, 5.29, 0.98 | 0.5, **missed** |
| beside two slow ones | 0.89, 1.33, 1.18; 8.66, 10.7, 9.10 | |
| from 64 clients, a second | 23,999, 16,754, 25,734 | |
| all 500,000 holders by grants, s | 0.81, 0.84, 0.95 | 1, met |
| in a store, s | 1.36, 2.05, 1.49 | 1, **missed** |
| ReadChanges of a small store, the first time | 17.0, 28.8, 17.6 | 10, **missed** |
| the second time | 3.12, 9.09, 2.78 | 10, met |
| 500 pages of the large store's changes | 633, 734, 513 | |
| batches of 100 checks at an agent, a second | 19,041, 15,507, 20,611 | |

## Distant sites

    inforce-lab bench steady relay-frozen node-site-frozen --nodes 5 --node-distance 10ms --sites 3 \
        --distances 20ms,85ms,150ms --grants 50000 --servers 1200 --seconds 7 --seed 930N

**The third turn's result was lost**, because we kept only the end of each turn's output. That turn's length leaves about 57 s for this command, against 71 and 59 s in the others, so it did not hang. Its figures and its verdict are unknown.

| figure | steady | a relay frozen | 2 nodes frozen | target |
| --- | --- | --- | --- | --- |
| median | 224, 200 | 336, 239 | 235, 203 | |
| p99 | 302, 205 | 801, 543 | 973, 835 | 250 when steady, met in 1 of 2 |
| longest | 338, 211 | 852, 574 | 1,033, 897 | 600, met once for the relay, and otherwise **missed** |
| worst wait at the silence | | 662, 534 | 593, 546 | |
| a check's p99 from due | 8.91, 1.11 | 24.1, 30.4 | 470, 487 | 1, **missed** |
| waited | 0.26, 0.007 | 24.4, 31.3 | 128, 136 | 10, **missed** at the failures |
| refused | 0, 0 | 0, 0 | **12.5**, 0 | 0, **missed** once |
| how late the proxies were | 26, 6 | 160, 116 | 160, 101 | |

**With 2 nodes frozen, the first turn refused 1,749 checks on healthy servers.** The host withheld CPU time in that turn, but we have not shown that to be the cause.
The proxies were over 100 ms late in all four scenarios with a failure, so those also measure the proxies. A check's own p99 was 6 to 8 µs.

## Checks without a clock

    inforce-lab bench steady --sites 1 --server-clock none --tick 5ms --servers 6 --grants 50000 --seconds 6 --seed 940N
    INFORCE_CLOCK=none inforce-lab bench steady --sites 1 --tick 5ms --servers 6 --grants 50000 --seconds 6 --seed 950N

The third turn's result of the first command was lost likewise, as were its waits in the second. None of the others refused a check.

| who trusts no clock | a check's p99 | from due | a write's median | target |
| --- | --- | --- | --- | --- |
| the servers | 0.82, 0.82 | 1.11, 1.11 | 3.33, 3.58 | 1, met by the call |
| everybody | 1.84, 1.77, 1.70 | 2.62, 2.62, 2.62 | 4.35, 4.05 | |

## Holds

    inforce-lab bench holds --length 3s

| 500 writes a second | figure | no holds | 10,000 a server | target |
| --- | --- | --- | --- | --- |
| grants | median | 3.83, 3.80, 3.07 | 2.78, 4.44, 3.77 | 1 more, met |
| | an agent's CPU a second | 41.8, 40.2, 36.8 | 39.8, 42.9, 37.0 | 20 more, met |
| tuples | median | 4.17, 4.36, 3.70 | 4.08, 4.74, 3.57 | 1 more, met |
| | an agent's CPU a second | 35.1, 38.7, 34.6 | 37.2, 43.1, 34.2 | 20 more, met |

Closing 2,000 sessions on 100 servers took 32.5, 32.0 and 31.9 ms at the median, and 121, 129 and 92 ms at worst. That meets the target of 150. Every receipt counted all 2,000.

## Importing

    taskset -c 0-15 inforce-lab bench writes import

In one run, in the first turn, 60 million grants took 119 s, and a node wrote 6.3 GB. That **misses** the targets of 100 s and 5.2 GB.

## Scopes

    inforce-lab bench scopes --nodes 1 --tuples 15000000 --teams 1
    inforce-lab bench scopes --tuples 10000 --servers 300

**The first command gave no result.** It had not filled its store when we stopped it after 80 s. So memory and loading beside a large store were not measured on this code.

We stopped the second after 70 s, when it had printed all its single writes but had not ended. We did not keep its bursts.

| 300 servers | a write's median | p99 |
| --- | --- | --- |
| without scopes | 6.90, 5.65, 5.82 | 10.1, 11.4, 8.16 |
| in 30 scopes | 7.57, 6.32, 7.97 | 9.80, 8.76, 10.4 |

The target is that scopes add nothing. They added 0.7 to 2.2 ms to the median, so that is **missed**.

## Filters, beside OpenFGA

This is one run of `sdks/conformance/lists.py`, the script of `cargo xtask lists`, with OpenFGA 1.23.0 and PostgreSQL 15. A page's cell has the medians of the script's 3 turns, and a plan's has their worst.

| who | a plan's median; p99, µs | page by SQL | by SQLAlchemy | by OpenFGA's ListObjects |
| --- | --- | --- | --- | --- |
| sees none | 3.5; 9.9 | 0.22, 0.21, 0.15 | 0.88, 0.98, 1.01 | 4.17, 4.36, 4.55 |
| doctor, 59 charts | 18.1; 41.9 | 0.93, 0.94, 1.02 | 2.21, 2.06, 2.12 | 4.85, 4.58, 4.44 |
| nurse, 2 wards and 8 blocks | 6.5; 18.5 | **26.5, 27.4, 28.6** | 29.7, 29.4, 32.2 | 20.0, 18.5, 21.8 |
| auditor, 25 wards | 14.8; 25.7 | 1.60, 1.95, 1.63 | 4.23, 5.25, 4.40 | 180, 215, 207 |
| officer, 1,000 wards | 227; 381 | 4.48, 4.88, 5.10 | 7.43, 7.34, 6.71 | HTTP 500 each time |

The targets are met: 50 µs for a nurse's plan, 1 ms for 1,000 wards, and 10 ms for a page of none, 59 or all. **The nurse's page is slower than by OpenFGA.**

## Models, beside OpenFGA

    inforce-lab bench models direct hospital --tuples 300000 --checks 100000 --seed 9601 --openfga URL

This is one run of 3 rounds. OpenFGA 1.23.0 had its default limits and caching, on PostgreSQL 15 with `fsync=on` and `shared_buffers=1GB`.

| | direct | hospital |
| --- | --- | --- |
| tuples; the region, MB | 267,257; 2.3 | 298,034; 11.3 |
| a worker's check, median, µs | 0.95, 0.86, 0.87 | 2.62, 2.44, 2.80 |
| the same, p99 | 1.89, 1.27, 1.30 | 7.51, 6.74, 7.66 |
| an agent over HTTP, median | 0.29, 0.28, 0.27 | 0.30, 0.30, 0.28 |
| the same, p99 | 0.76, 0.58, 0.61 | 0.59, 0.59, 0.68 |
| OpenFGA over HTTP, median | 1.32, 1.49, 1.40 | 2.75, 2.87, 3.03 |
| the same, p99 | 2.56, 2.57, 2.42 | 6.03, 6.41, 6.32 |
| deletions in a burst | 14,999 | 20,000 |
| in force, median | 114, 108, 101 | 139, 129, 126 |
| the same in OpenFGA, once | 568, 538, 461 | 688, 617, 604 |
| one deletion in force, median | 2.32, 2.30, 2.23 | 2.85, 2.77, 2.79 |
| the same in OpenFGA | **2.21, 1.96, 1.91** | **2.12, 1.78, 1.85** |

One deletion is quicker in OpenFGA, which here commits to a single database. Ours goes through 3 nodes and waits for 2 servers.
