# One cache for a server, or one for each worker

**Decision.** By default a server has one cache, which an agent keeps in shared memory for all its workers. A frozen worker then delays no write. A
private cache in each worker remains for programs that cannot have an agent.

**Status: stands.**

## The problem

A private cache needs no agent and no shared file. But then every worker holds leases, takes every range, and is waited for.
A shared cache costs a process to deploy, and a frozen worker holds nobody up.

## Both, measured

    inforce-lab bench steady restart storm frozen-workers burst --servers 450 --grants 50000 --lease 2s --seconds 4 [--shape private]

Commit `c88d0a0`, on a 32-core virtual machine (AMD EPYC) that ran nothing else: 3,600 workers and 750,000 checks a second. The scenarios are
short and the runs few; the host withheld 50 processor-seconds around the second private run, and 2 around the others.
Waits are p50/p99 in ms. No healthy check was refused, and no answer was stale or wrong.

| | shared, one run | private, run 1 | private, run 2 |
| --- | --- | --- | --- |
| caches | 450 | 3,600 | 3,600 |
| steady | 9/12 | 49/163 | 60/172 |
| 60 workers frozen a second | 11/15 | 1,501/1,967 | 1,588/1,933 |
| storm | 13/1,481 | 625/1,588 | 357/1,525 |
| a quarter restarted cleanly | 10/24 | 56/255 | 105/416 |
| a burst of 20,000 | 108 | 455 | 557 |
| check p99 within it: the call; from when it was due | 6 µs; 13 ms | 8 µs; 59 ms | 9 µs; 61 ms |
| steady, cores: nodes + servers | 5.4 + 9.0 | 7.5 + 14.0 | 7.7 + 13.9 |
| steady, the servers' memory | 6.9 GiB | 9.6 GiB | 9.5 GiB |

## The collapse at full size

With 9,600 private caches this machine collapsed (one run, from which the host withheld 66 processor-seconds). The workers took 27 cores and the nodes got 3.
Steady waits were 16,352/18,260 ms, 6.7 of 8.3 million checks were refused, and none of the rest was stale or wrong.

We suspected that the caches were starving the nodes, which on machines of their own they could not. So we tried 7,600 private caches on 20 cores, which is 27% over
the full size's load on each core. Each row is one fleet that played two scenarios; the worse is the first, while regions still grew.

| | steady p99, ms | refused |
| --- | --- | --- |
| the nodes at nice -10 | 6,010 and 11,445 | 27 to 61% |
| the nodes at nice -20 | 536 and 3,730 | 0 to 0.9% |
| only the lease and feed threads raised, inside the product | 622 and 717 | |

The last cured it too, but raised the shared shape's p99 from between 23 and 26 ms to between 32 and 61 in three alternating runs, so it was not kept. Instead the benchmark
raises the nodes' priority above 1,200 caches, for the baseline too. What that gains is no gain of the product's.

**We expected this to end the collapse at full size, and it did not.** With the priority raised by nine steps, in three runs each, in turn:

| | baseline | `a7982c0` |
| --- | --- | --- |
| steady p99, s | 15.2, 19.0, 4.8 | 27.4, 5.9, 14.2 |
| healthy checks refused in it | 84%, 52%, 18% | 69%, 20%, 20% |
| cores in it: nodes + workers | 1.4 + 29, 3.8 + 27, 6.1 + 20 | 5.9 + 22, 5.4 + 20, 5.6 + 20 |
| the workers' memory, GiB | 23 to 24 | 39 |
| storm p99, s | 5.3, 4.0, 5.0 | 10.4, 19.0, 15.0 |
| processor-seconds that the host withheld, with the deep run that followed | 43, 23, 17 | 143, 52, 122 |

The nodes got twice the cores that they had, so we concluded that starving them was not the whole cause. **It was, but of two threads**: those for leases never rested, and vouches queued behind renewals.
[With more threads and cheaper wake-ups](waking.md), `043294a` holds at full size: a steady p99 of 373, 381 and 858 ms, and no refusal outside a burst. [benchmark-runs.md](runs/benchmark-runs.md#private-caches) has every scenario.

## The choice

Shared is the default, and frozen workers decide it. Workers pause all the time, and with private caches some pause is always being waited out:
the *median* write takes most of a lease. With shared caches the same pauses cannot be seen in the wait.
Memory differs little here only because the data is tiny. At 60 million grants each copy is over 500 MB, eight times a server.

Private caches stay for a program that cannot have an agent beside it. They keep the same promises, and suit a small fleet.
