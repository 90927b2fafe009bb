# One cache for a server, or one for each worker

## The problem

A private cache needs no agent and no shared file. But then every worker holds leases, takes every range, and is waited for.
A shared cache costs a process to deploy, and a frozen worker holds nobody up.

## Both, measured

    inforce bench steady restart storm frozen-workers burst --servers 450 --grants 50000 --lease 2s --seconds 4 [--shape private]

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

With 9,600 private caches this machine collapsed (one run, from which the host withheld 66 processor-seconds). The workers took 27 cores and the nodes got 3.
Steady waits were 16,352/18,260 ms, 6.7 of 8.3 million checks were refused, and none of the rest was stale or wrong. The next scenario had not finished when we
stopped the run at 100 s. We did not profile it, nor find how much of the wait came before the commit and how much after.

## The choice

Shared is the default, and frozen workers decide it. Workers pause all the time, and with private caches some pause is always being waited out:
the *median* write takes most of a lease. With shared caches the same pauses cannot be seen in the wait.
Memory differs little here only because the data is tiny. At 60 million grants each copy is over 500 MB, eight times a server.

Private caches stay for a program that cannot have an agent beside it. They keep the same promises, and suit a small fleet.
