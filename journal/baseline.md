# The baseline

Commit `d77fe92` is the first version in which the whole job works on real processes: the design as it was given, with no
tuning at the fleet's full size. Later versions are measured against it, with its own binary:

    git worktree add ../baseline d77fe92 && (cd ../baseline && cargo build --release)
    target/release/inforce bench steady storm burst --binary ../baseline/target/release/inforce

The baseline's status has no `reaches_majority`, so that field has a default. The figures below are from `a7982c0`'s driver with that one change.

## Its figures

At full size, on a 32-core virtual machine (AMD EPYC) that ran nothing else, three runs taking turns with `a7982c0`. The host was busy during
the last. Waits are p50/p99 in ms; [performance.md](../docs/performance.md) has every scenario. It finished them all, with no stale or wrong answer.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| processor-seconds that the host withheld, in about 240 s | 20 | 51 | 199 |
| steady | 78/149 | 87/299 | 70/118 |
| storm | 80/479 | 126/538 | 183/799 |
| a clean restart wave | 79/775 | 121/1,066 | 362/970 |
| healthy checks refused in it, of 13 million | 26,419 | 232,043 | 209,867 |
| 5,000 changes a second | 116/199 | 132/252 | 120/207 |
| the slower of two bursts of 20,000 | 451 | 392 | 363 |

It ran the machine at the edge: its agents used 13 cores in the steady state, against 10 later. The storm's p99 has moved
little since, because the lease decides it. What improved is the median, and what happens when something else needs the processors.

Some things got worse. Under overload the baseline takes twice as many changes a second, though other writes then wait six times as long. Its agents need 3.6 GiB in all,
against 6.4. A check's delay from when it was due, within a burst, was 13 ms and is 16. With 9,600 private caches it collapses, and refuses checks in every scenario, but its workers need 24 GiB against 38.
