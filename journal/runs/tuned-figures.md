# The tuned build against 0.3

Each table is of 3 alternating pairs with `b8d87f4a`, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Neither build had LTO. Every run is given, in order. Times are in ms, and no answer was stale or wrong.

## Waits

    inforce-lab bench storm --shape private --grants 50000 --seconds 6
    inforce-lab bench storm burst-singles --servers 1200 --grants 500000 --seconds 6

The new build is `865cf29b`. The host withheld 49, 4 and 1 s of CPU time from 0.3's runs, and 40, 28 and 1 from the new build's.

| | 0.3 | new | ratio of medians | target |
| --- | --- | --- | --- | --- |
| 9,600 private caches: a storm's p99 | 3,100, 1,401, 1,483 | 5,920, 780, 848 | 0.57 | 0.6 |
| their healthy checks refused, % | 18.8, 0, 0.2 | 46.4, 0, 0 | | none |
| 1,200 agents: a storm's p99 | 103, 89, 64 | 46, 42, 47 | 0.52 | 0.6 |
| its median | 37, 27, 25 | 32, 30, 31 | 1.15 | |
| cores of nodes and agents | 13.5, 14.9, 13.8 | 11.6, 11.6, 10.8 | 0.84 | 0.75 |
| a check's p99 from when it was due | 4.1, 0.85, 0.69 | 0.75, 0.66, 0.66 | 0.77 | |
| 20,000 single revocations | 1,774, 1,618, 1,544 | 1,449, 1,300, 1,364 | 0.84 | 0.4 |
| a check's p99 from due, during those | 33, 50, 42 | 40, 168, 33 | 0.95 | 0.25 |

So both builds [collapse with private caches](../bugs/private_caches_collapse.md) when the host withholds cores, and the new one did so more badly.

## Checks without a clock

    inforce-lab bench storm --grants 50000 --seconds 6 --servers 50 --tick 5ms
    inforce-lab bench steady --grants 50000 --seconds 5 --servers 250 --tick 48ms --checks-per-request 10
    inforce-lab bench steady --grants 50000 --seconds 5 --servers 50 --tick 5ms --sites 1 --separate-hosts --distances 150ms
    inforce-lab bench steady --grants 50000 --seconds 5 --servers 1200 --checks-per-request 41

All had `INFORCE_CLOCK=none`, and the new build is `33d6eb09`. The workers of 0.3 cannot share proofs, so only the first has a fair figure for it.

| | 0.3 | new | target |
| --- | --- | --- | --- |
| 50 servers: a call's p99 | 6.55, 4.98, 4.72 | 0.66, 0.62, 0.56 | 0.6 |
| CPU time for a check, µs | 257, 268, 271 | 216, 212, 202 | a third |
| a write's p99 | 33, 32, 32 | 30, 30, 30 | |
| 250 servers: a call's p99 | | 1.05, 1.02, 0.98 | 1 |
| witnesses at 150 ms: a call's p99 | | 0.59, 0.59, 0.59 | 1 |
| 1,200 servers: checks made, % | | 98, 100, 98 | 100 |
| their call's p99; a write's | | 252, 88, 109; 152, 159, 191 | |

## Writes

    inforce-lab bench writes idle steady rate --length 5s
    inforce-lab bench writes scim --users 100000

The new build is `4fa697cb`. **Single writes at the highest rate have become slower**, and we have not found which change did that.

| | 0.3 | new | ratio of medians | target |
| --- | --- | --- | --- | --- |
| a lone write | 2.80, 3.39, 2.81 | 2.64, 3.28, 2.82 | 1.0 | 0.55 |
| the nodes' cores at 500 a second | 1.75, 1.80, 1.91 | 1.83, 1.93, 1.68 | 1.02 | 0.5 |
| single writes a second, thousands | 56.4, 53.6, 57.0 | 50.9, 52.5, 52.4 | 0.93 | 2 |
| the nodes' CPU time for each, µs | 138, 146, 139 | 170, 166, 163 | 1.19 | |
| SCIM's creations a second, thousands | 14.8, 13.7, 14.4 | 15.4, 15.8, 15.9 | 1.10 | 3 |
| its deactivations | 13.2, 12.0, 12.3 | 19.6, 17.9, 18.0 | 1.46 | 3 |

## A killed leader

    inforce-lab bench writes peak --grants 10000000 --length 10s --servers 2

The new build is `3fd1d210`.

| | 0.3 | new | ratio of medians | target |
| --- | --- | --- | --- | --- |
| the import, s | 17.4, 18.3, 17.1 | 16.3, 17.4, 15.0 | 0.94 | 0.4 |
| written for it by a node, MB | 461, 503, 492 | 450, 459, 452 | 0.92 | 0.15 |
| written by a node at 5,000 a second, MB/s | 10.6, 15.9, 16.2 | 3.2, 3.4, 4.3 | 0.21 | 0.05 |
| the nodes' cores meanwhile | 6.0, 5.9, 6.1 | 4.1, 4.5, 4.0 | 0.68 | |
| p99 when the leader is killed | 203, 97, 90 | 9.7, 10.0, 7.0 | 0.10 | |
| the longest wait then | 265, 149, 144 | 38, 46, 42 | 0.28 | 0.25 |
| p99 when it returns | 259, 259, 258 | 13.0, 12.8, 9.8 | 0.05 | 0.25 |
| a killed follower serves again, s | 2.14, 2.14, 2.13 | 2.08, 2.05, 2.06 | 0.96 | 0.25 |
| a new agent answers | 184, 178, 183 | 185, 195, 163 | 1.01 | 0.25 |
