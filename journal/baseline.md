# The baseline

Commit `d77fe92` is the first version in which the whole job works on real processes: the design as it was given, with no
tuning at the fleet's full size. Later versions are measured against it, with its own binary:

    git worktree add ../baseline d77fe92 && (cd ../baseline && cargo build --release)
    target/release/inforce bench steady storm burst --binary ../baseline/target/release/inforce

## Its figures

At full size, on a 32-core virtual machine (AMD EPYC) that ran nothing else, three runs taking turns with `3b72960`. The host was busy during
the first. Waits are p50/p99 in ms; [performance.md](../docs/performance.md) has every scenario. So that one collapse could not hide the
rows after it, the baseline got a new fleet after the restart waves, which the later version did not. It finished every scenario, with no stale or wrong answer.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| processor-seconds that the host withheld, in about 205 s | 486 | 10 | 12 |
| steady | 250/525 | 61/115 | 70/178 |
| storm | 232/528 | 100/504 | 79/479 |
| a clean restart wave | 480/1,463 | 79/731 | 76/734 |
| healthy checks refused in it, of 13 million | 720,658 | 126 | 12,653 |
| 5,000 changes a second | 145/247 | 128/215 | 148/260 |
| the slower of two bursts of 20,000 | 435 | 384 | 364 |

It ran the machine at the edge: its agents used 13 cores in the steady state, against 9 later. The storm's p99 has barely
moved since, because the lease decides it. What improved is the median, and what happens when something else needs the processors.
Overload's throughput did not improve, and a check's delay from when it was due, within a burst, got worse: 13 ms then, 21 ms now.
