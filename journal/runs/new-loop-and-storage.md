# The new loop, proofs and storage against 0.3

Each table is of 3 alternating pairs with `b8d87f4a`, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Every run is given, in order. Times are in ms, and no answer was stale or wrong.

## Waits with 1,200 agents

    inforce-lab bench storm cores-taken burst-singles --servers 1200 --grants 500000 --seconds 6

Both builds were without LTO, and the clocks were `steady`. The new one is `b15cc391`, but for a few commits that were rebased under it. No healthy server refused.

| | 0.3 | new | ratio of medians | target |
| --- | --- | --- | --- | --- |
| a storm's p99 | 136, 162, 126 | 65, 60, 59 | 0.44 | 0.6 |
| its median | 30, 37, 34 | 38, 37, 37 | 1.10 | |
| cores of nodes and agents | 15.6, 14.0, 14.7 | 12.2, 12.2, 11.7 | 0.83 | 0.75 |
| a check's p99 from when it was due | 12.1, 3.2, 3.3 | 1.4, 1.1, 0.8 | 0.34 | |
| p99 while half of the cores are gone | 354, 800, 396 | 304, 502, 352 | 0.89 | 1 |
| 20,000 single revocations | 2,002, 1,824, 1,735 | 2,350, 1,780, 1,529 | 0.98 | 0.4 |
| a check's p99 from due, during those | 29, 24, 26 | 38, 71, 26 | 1.4 | 0.25 |

With LTO, 0.3's storms had a p99 of 51 to 132 in other runs of the same day, so the first ratio is uncertain. Its tail varies far more than the new one's.

## Stalls

    inforce-lab bench steady --stalls hosts|relays --servers 128 --workers 4 --tick 50ms --checks 10240 --sites 4 --relays 4 --grants 50000 --seconds 5

The new build is `a4675903`, with the first two changes to [a node's packets](../packets-of-a-node.md). No healthy server refused.

| | 0.3 | new | ratio of medians | target |
| --- | --- | --- | --- | --- |
| hosts stall: a write's p99 | 165, 182, 138 | 70, 67, 100 | 0.42 | 0.5 |
| a call's p99 on the good hosts | 0.25, 0.23, 0.26 | 0.19, 0.20, 0.22 | | 1 ms |
| the same on the bad hosts | 0.56, 0.59, 0.51 | 3.0, 2.9, 3.2 | | |
| checks that waited, % | 0.6, 0.5, 0.5 | 7.7, 8.1, 6.1 | | |
| relays stall: a write's p99 | 114, 169, 128 | 45, 48, 50 | 0.37 | 0.4 |

## Checks without a clock, and single writes

The new build is `f05adb4f`, which has workers' own proofs, but neither their bound nor the new loop. The host withheld much of the first pair's time.

| | 0.3 | new | target |
| --- | --- | --- | --- |
| 50 servers in a storm: a call's p99 | 12.1, 6.6, 5.2 | 10.5, 0.92, 0.79 | 1 |
| all members' CPU time for a check, µs | 207, 268, 268 | 277, 274, 266 | a third |
| 250 servers, 10 checks to a request: p99 | 50, 10, 16 | 3.0, 1.25, 1.11 | 1 |
| a lone write | 4.0, 2.7, 2.8 | 3.8, 3.0, 3.4 | 0.55 times |
| the nodes' cores at 500 writes a second | 1.9, 1.5, 1.7 | 1.9, 1.7, 1.8 | half |
| single writes a second, thousands | 61, 59, 70 | 57, 63, 59 | twice |

The commands are those of [the baseline](../baseline-0.3.md), with scenarios of 4 to 6 s.

## Checks without a clock, with the new loop

The new build is `e54d61be`, and the scenarios lasted 5 or 6 s. The host withheld much of the first run of 0.3.

| a call's p99 | 0.3 | new | target |
| --- | --- | --- | --- |
| 50 servers | 10.0, 5.0, 4.7 | 0.75, 0.62, 0.66 | 0.6 |
| the same beside a frozen node | 8.9, 4.5, 4.5 | 0.69, 0.59, 0.62 | 1 |
| the same at 85 ms, where only the new build has witnesses | 126, with 4% made | 0.79, 0.66, 0.72 | 1 |
| CPU time for a check in the first row, µs | 232, 275, 274 | 258, 234, 236 | a third |
| a write's p99 in the first row | 27, 15, 13 | 15, 12, 14 | |

With 9,600 private caches and `steady` clocks, a storm's p99 was 1,258, 863 and 1,021 against 1,255, 1,104 and 1,100. The target is 0.6 times. Neither build refused.

## Proofs for 1,200 servers on one machine

    INFORCE_CLOCK=none inforce-lab bench steady --servers 1200 --grants 50000 --checks-per-request 41 --seconds 5

**Here the new build is far worse.** Both sides had the new build's workers, which make 41 calls under one proof. With its own workers and one call of 41, 0.3 [made every check](../baseline-0.3.md), and refused none.

| | 0.3's members | `e54d61be` |
| --- | --- | --- |
| a write's p99 | 1,923, 523, 1,236 | 22,747, 17,077, 15,146 |
| due checks that were made, % | 52, 102, 97 | 48, 74, 31 |
| healthy checks refused, in 100,000 | 52, 0, 0.6 | 49, 6, 80 |
| the workers' cores | 20, 14, 21 | 22, 21, 25 |

The workers take most of the machine. By reading, each whose proof was late looked again every 2 ms, so those gaps now double. That cannot be all, since workers beside 0.3's agents send no datagrams.

## A collapse that the benchmark caused

The first runs of `f05adb4f` and `a4675903` with 1,200 agents were far worse than 0.3. In 8 of the latter's 9 scenarios, p99 was 2.1 to 2.6 s and healthy servers refused. We suspected the new leases, the spacing of appends and the proofs. But the workers took 10 to 13 cores against 6, and 1.5 more even in a calm storm.

An agent had begun to [watch its region's directory](../old-sdks.md), and the benchmark kept all 1,200 regions in one. A worker that waits opens its region to see whether the agent lives, so each such look made about 1,000 events. Real servers have a directory each. Once the benchmark's had too, the collapse was gone. We did not profile it, and a few changes to the policy came in between, so the cause is inferred.

## Storage and writes

    inforce-lab bench writes peak --grants 10000000 --length 10s --servers 2
    inforce-lab bench writes scim --users 100000

The new build is `e54d61be`. The targets are for 300 million facts, which we have not run, and the ratios of bytes and starts should be better there.

| | 0.3 | new | ratio of medians | target |
| --- | --- | --- | --- | --- |
| the import, s | 18.7, 16.3, 17.4 | 13.9, 14.9, 14.6 | 0.84 | 0.4 |
| written for it by a node, MB | 476, 460, 503 | 393, 428, 439 | 0.90 | 0.15 |
| by an agent | 506, 473, 472 | 105, 108, 146 | 0.23 | 0.15 |
| written by a node at 5,000 a second, MB/s | 15.8, 9.9, 16.2 | 10.3, 3.0, 3.4 | 0.22 | 0.05 |
| the nodes' cores meanwhile | 6.0, 5.6, 5.5 | 3.7, 3.7, 3.5 | 0.66 | |
| a write's median meanwhile | 5.0, 4.9, 4.7 | 6.4, 7.3, 6.4 | 1.3 | |
| p99 when the leader is killed | 201, 118, 96 | 108, 220, 219 | 1.9 | 0.25 |
| p99 when it returns | 260, 260, 258 | 260, 261, 262 | 1.0 | 0.25 |
| a killed follower's start, s | 2.1, 2.2, 2.1 | 2.2, 2.2, 2.4 | 1.0 | 0.25 |
| a new agent's start | 217, 212, 193 | 164, 160, 174 | 0.77 | 0.25 |
| SCIM's creations a second, thousands | 16.2, 16.9, 16.0 | 18.9, 20.1, 17.8 | 1.16 | 3 |
| its deactivations | 12.7, 13.2, 14.9 | 18.2, 18.3, 19.9 | 1.39 | 3 |

The fewer cores and the longer median probably both come from [spacing the leader's appends](../bursts-and-retries.md#the-single-write).

## The first full test run

It ran on `e54d61be`, beside builds and other tests, at a load of 30 to 95.

| failure | cause | outcome |
| --- | --- | --- |
| `a_frozen_node_refuses_no_check`, 1 run in 4 | A cache would not ask a relay that had just thawed. | Mended, in [the pace of a cache](../the-pace-of-a-cache.md). |
| The fuzzer's receipt of deleted links | [The search for who may keep access](../links-judged-once.md) | Removed. |
| The fuzzer's receipt of offboardings, 8.8 and 9.1 s against 8.3 | The load. `58f6dfec` took 8.9 s beside it. | Unchanged. |
| `replaying_reuses_what_it_replaces` | 16 threads each kept room in a region of 6 MB. | Mended. |
| `verify-restores` | [Dead addresses](../bugs/dead_addresses_delay_a_download.md) | Mended later. |
| `verify-large`: one write waited 3.7 s against 3.25 | Not traced. Two earlier runs of the upgrade, on crowded cores, had such a wait too. | Unchanged. Of five more runs under load, three passed with a longest wait of about 3 s, one of them of `58f6dfec`. One broke the bound on such a wait, and one on small writes. Of three copies side by side, one broke both. Alone, it passed with 2 s. The slow write came after the last fault each time. |
| Four tests of filters, the guide and the runbook | They had not followed the new verdicts. | Their expectations follow. |
