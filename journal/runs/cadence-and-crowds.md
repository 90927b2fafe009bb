# The cadence, crowds and slices on 32 cores

Each row is **one run** with seed 5, of `0b90a00f` but for a few commits, with [switches](../attempts/cadence-and-slices.patch) and without LTO. The virtual machine (AMD EPYC) ran nothing else, but **its host withheld 1 to 7 cores on average**. Times are in ms, and no answer was stale or wrong. [The cadence](../the-cadence-of-relays.md) has the conclusions.

## 100 relays

    inforce-lab bench steady flood --nodes 5 --sites 50 --servers 200 --workers 4 --grants 20000 --seconds 6

The runs without a clock add `--checks 400000 --tick 20ms`, lost 7 cores to the host, and made only 4% of those checks. Packets are TCP's segments at a node's port, by `ss`, in the busiest 2 s. Nothing was refused.

| | a write's p50/p99 | a node's packets a second in/out, thousands | cores of nodes + agents |
| --- | --- | --- | --- |
| no clock, no cadence | 314/541 | 14/15 | 6.1 + 7.5 |
| with it | 394/603 | 14/15 | 6.2 + 6.8 |
| steady, no cadence and a beat of 14 | 24/35 | 21/18 | 5.7 + 8.3 |
| with it, and a beat from 2 | 32/212 | 19/19 | 6.0 + 11.4 |
| 5,000 changes a second, no cadence | 37/255 | 20/17 | 6.6 + 9.0 |
| with it | 47/513 | 19/19 | 6.6 + 10.7 |

## 1,200 agents

    inforce-lab bench storm burst-singles cores-taken --servers 1200 --grants 500000 --seconds 5

Nothing was refused.

| | a storm's p50/p99 | its cores, nodes + agents | the burst | a check's p99 from due in it | p99 while cores are taken |
| --- | --- | --- | --- | --- | --- |
| **as it is** | 34/48 | 4.6 + 6.1 | 1,210 | 25 | 384 |
| a spread of 17 ms | 35/57 | 4.3 + 5.6 | 1,197 | 27 | 357 |
| agents have the longest slices in a crowd | 36/70 | 5.0 + 6.2 | 1,200 | 30 | 256 |
| they always have | 48/92 | 4.7 + 5.7 | 1,893 | 11 | 883 |

## 9,600 private caches

    inforce-lab bench storm --shape private --seconds 8

The host withheld about 2 cores, and [every run collapsed](../bugs/private_caches_collapse.md).

| | a write's p50/p99 | healthy checks refused, % |
| --- | --- | --- |
| relays wait out all the time held | 18,460/23,971 | 38 |
| **as it was then** | 1,793/2,660 | 23 |
| slack of at most 200 ms | 11,222/17,209 | 34 |
| that, and the longest slices in a crowd | 1,946/2,913 | 28 |
