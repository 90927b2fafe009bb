# Where release 0.3 stands against the next targets

These are the figures that three coming changes will be measured against: [checks without a clock](asking-the-nodes.md), one paced loop between cache and relay, and [storage as a base and deltas](bugs/state_is_rewritten_whole.md).

They are of `b8d87f4a`, driven through `--binary` by the laboratory of `9e439d53`, on an idle virtual machine of 32 cores (AMD EPYC). Each cell has 3 runs, in their order. Times are in milliseconds unless a unit is given.
**No answer was stale or wrong, and no healthy server refused a check that would wait for its lease.** A target without a unit is a ratio to these figures, in runs that alternate. [The benchmark's page](../docs/benchmark.md) defines the terms.

## Checks without a clock

    export INFORCE_CLOCK=none
    inforce-lab bench steady storm --grants 50000 --seconds 10 --servers 50 --tick 5ms
    inforce-lab bench steady --grants 50000 --seconds 10 --servers 50 --tick 5ms --sites 1 --relays 3 --distances 85ms
    inforce-lab bench steady storm --grants 50000 --seconds 10 --servers 250 --tick 48ms --checks-per-request 10
    inforce-lab bench steady --grants 50000 --seconds 10 --servers 1200 --checks-per-request 41

Each server has 1,667 checks due a second. The host withheld 159 s of CPU time during the first run of these, and 15 s in the others. In the rows with many checks to a proof, the newer build's workers read 0.3's regions.

| fleet | a call's p99 | target | due checks made, % | CPU for each check, µs | a write's p99 |
| --- | --- | --- | --- | --- | --- |
| 50 servers | 6.29, 6.29, 5.51 | 0.6 ms | 100 | 264, 270, 272 | 17.4, 16.0, 13.5 |
| the same in a storm | 8.91, 6.29, 4.72 | 1 ms | | 230, 263, 267 | 39.3, 32.3, 32.8 |
| 50 servers, 85 ms from the nodes | 126, 126, 126 | 1 ms | **4, 4, 4** | 1,927, 1,763, 1,792 | 98.3, 97.3, 98.1 |
| 250 servers, 10 checks to a proof | 28.3, 11.5, 7.86 | 1 ms | 100 | 57.2, 61.5, 61.3 | 90.8, 34.0, 24.0 |
| the same in a storm | 14.7, 11.0, 9.44 | 1 ms | | | 55.4, 39.9, 39.8 |
| 1,200 servers, 41 checks to a proof | 386, 143, 143 | all are made | 101, 100, 100 | 14.1, 14.9, 14.4 | 836, 357, 495 |

The CPU time for a check is to fall to a third, and writes must not get slower. That time is all the members', and includes the 500 writes a second.
**0.3 already makes all 2 million checks a second** if a worker's batch shares a proof. So that target says little by itself: what has to improve there is the calls' and the writes' p99.

A frozen node or relay, and a distance of 150 ms, were not run.

## Waits under faults and overload

    inforce-lab bench steady storm burst cores-taken --servers 1200 --grants 500000 --seconds 12
    inforce-lab bench steady --stalls hosts --servers 128 --workers 4 --tick 50ms --checks 10240 \
        --sites 4 --relays 4 --grants 50000 --seconds 20        # and with --stalls relays

| figure | measured | target |
| --- | --- | --- |
| 1,200 agents: a storm's p99 | 125, 68.0, 64.8 | 0.6 |
| the cores of their nodes and agents in it | 14.3, 13.9, 13.0 | 0.75 |
| a check's p99 in it: the call; from when it was due | 0.008; 2.62, 0.72, 0.62 | |
| the slowest burst; the other writes' p99 | 282, 224, 249; 105, 103, 79.7 | |
| a check's p99 from when it was due, during a burst | 17.8, 25.2, 17.8 | 0.25 |
| half of the cores are taken: p99; the longest wait | 214, 389, 174; 226, 493, 1,015 | no worse |
| the wait is usual again after | 0.1, 0, 0 s | 2 s |
| hosts stall: a write's p99 | 174, 180, 165 | 0.5 |
| a call's p99 on good hosts; on bad ones | 0.246, 0.238, 0.229; 0.426, 0.393, 0.311 | 1 ms on good hosts |
| only relays stall: a write's p99 | 138, 146, 157 | 0.4 |
| a call's p99 then | 0.229, 0.221, 0.238 | 1 ms |

The 9,600 private caches were not run.

## Writes and storage

    inforce-lab bench burst-singles --servers 1200 --grants 500000 --seconds 12
    taskset -c 0-5 inforce-lab bench writes impatient --https --connections 64 --servers 36
    inforce-lab bench writes idle steady rate scim import-tuples --length 6s
    inforce-lab bench writes peak --grants 10000000 --length 30s --servers 2

All but the first ran with the laboratory of `7bd44362`, on another machine of the same kind.

| figure | measured | target |
| --- | --- | --- |
| 20,000 single revocations from our own client, beside 1,200 agents: the slowest burst | 1,598, 1,290, 1,246 | 0.4 |
| the other writes' p99 meanwhile | 790, 629, 565 | |
| the same from impatient clients, on 6 cores: the longest wait | 2.00, 1.28, 1.03 s | under 2 s |
| the requests that they sent again | 13,196, 11,615, 5,907 | |
| a lone write's median | 3.65, 3.24, 3.12 | 0.55 |
| the nodes' cores at 500 writes a second | 1.81, 1.81, 1.65 | 0.5 |
| single writes a second | 50,155, 57,106, 57,450 | 2 times |
| SCIM: users created a second | 14,541, 14,376, 18,395 | 3 times |
| deactivated a second | 13,118, 10,270, 12,383 | 3 times |
| listing 200,000 | 2.85, 3.09, 2.30 s | linear |
| tuples imported a second | 100,844, 98,762, 101,649 | 3 times |

The impatient clients caused no election. Of the 60,000 checks in each of their runs, which wait for nothing, 70, 0 and 198 found no lease.

| with 10 million grants | measured | target |
| --- | --- | --- |
| the import | 16.1, 16.3, 15.4 s | 0.4 |
| written for it by a node; by an agent | 434, 405, 424 MB; 478, 454, 459 MB | 0.15 |
| at 5,000 writes a second: p99; the nodes' cores | 8.07, 7.99, 8.60; 5.91, 5.57, 5.75 | |
| written a second by a node; by an agent | 13.6, 13.4, 13.6 MB; 1.8, 1.8, 3.5 MB | 0.05 |
| the longest wait when the leader is killed; when it returns | 176, 148, 147; 276, 280, 274 | 0.25 |
| that node serves again after; a killed follower | 2.07, 2.20, 2.07 s; 2.10, 2.14, 2.15 s | 0.25 |
| a killed agent answers again after; a new one | 218, 193, 218; 172, 172, 170 | 0.25 |

**This table's targets are meant for 300 million grants, and 10 million are too few to judge them by.** Here a node's start is almost all N4's wait of 2 s. The wait at its return is about the 250 ms for which a starting node holds a request. Neither depends on the storage.
The larger size was measured [only once, by other means](bugs/state_is_rewritten_whole.md), and no case times a restore.
