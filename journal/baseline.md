# The baseline

**Decision.** Later versions are measured against the first one that did the whole job, by running its own binary under today's benchmark.

**Status: stands.**

Commit `d77fe92` is the first version in which the whole job works on real processes: the design as it was given, with no
tuning at the fleet's full size. Later versions are measured against it, with its own binary:

    git worktree add ../baseline d77fe92 && (cd ../baseline && cargo build --release)
    target/release/inforce-lab bench steady storm burst --binary ../baseline/target/release/inforce

The baseline's status has no `reaches_majority`, so that field has a default.

## Its figures

At full size, on a 32-core virtual machine (AMD EPYC) that ran nothing else, three runs taking turns with `db47874`, or for the last three rows with `c1a6423`, whose
drivers ran both. Waits are p50/p99 in ms; [benchmark-runs.md](runs/benchmark-runs.md) has every scenario. It finished them all, with no stale or wrong answer.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| processor-seconds that the host withheld, in about 140 s | 45 | 104 | 10 |
| steady | 60/98 | 68/137 | 67/125 |
| storm | 80/418 | 82/459 | 96/457 |
| a clean restart wave | 71/884 | 83/875 | 91/805 |
| healthy checks refused in it, of 13 million | 3,630 | 22,244 | 5,390 |
| processor-seconds that the host withheld, in about 90 s | 69 | 22 | 2 |
| 5,000 changes a second | 155/299 | 132/227 | 123/237 |
| the slower of two bursts of 20,000 | 631 | 348 | 326 |

It ran the machine at the edge: its agents used 13 cores in the steady state, against 10 later. The storm's p99 has moved
little since, because the lease decides it. What improved is the median, and what happens when something else needs the processors.

Some things got worse. Under overload the baseline takes two thirds more changes a second, though other writes then wait eight times as long. Its agents need 3.6 GiB in all,
against 6.3. A check's delay from when it was due, within a burst, was 16 ms and is 20. With 9,600 private caches it collapses, and refuses checks in every scenario, but its workers need 24 GiB against 38.
