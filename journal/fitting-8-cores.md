# Fitting the tests into 8 cores

**Decision.** `cargo xtask test` compiles less, runs tests twice as densely, and computes in the gaps that they leave. What still would not end in time is `cargo xtask test --wide`, for 32 cores. No test's limit, timing, workload or seed has changed.

**Status: stands.** The aim was 55 minutes on a new machine and 40 on one that has built before. **The second is missed, at 44.5, and the first is not measured.** We filled the cache in parts, beside other work. Its builds should add 15 to 20 minutes, which would miss that too. [The runs](runs/tests-of-0.5.md) have the times.

## The problem

CI's machine shrank from 32 cores to 8, with a limit of 90 minutes. An independent study measured 14,700 s of CPU time for the builds and 17,600 for the tests, which is 67 minutes with no core ever idle. The 17 stages of `verify` alone took 50 minutes, one after another. In its trial, cluster tests passed at twice the density, but three stages of `verify` side by side broke `Wait` in 4 of 17.

## Builds

| what | before | now |
| --- | --- | --- |
| the static binary | every crate again, with LTO: 2,460 s of CPU time for a plain release build | only the last crate, on top of the everyday `inforce` |
| `inforce-lab`, and C's library | with `inforce` | from the tests' build |
| the SDKs' libraries | LTO, in one piece | the same commands, without LTO |
| dependencies, tools, the last release | in each fresh clone | in a cache, which a new machine fills |
| clippy and rustdoc | before the first test | in idle time, among the tests |

Our crates are still compiled twice, since the tests' dependencies have more features than those that ship. One build would save about 3 minutes, but then nothing would run what ships.

The cache is cargo's own build directory. Cargo judges our crates by the times of their files, and gives them the same names in every checkout. So it could take another checkout's crate for ours, and `.ci/run` touches every file first. We decided against keeping unchanged crates too, because tests have their checkout's path compiled in. `sccache` was not tried, since build scripts put paths into much of what it would hash.

**A wrong guess:** we expected the builds to keep all cores busy. The program of the cluster tests compiles on one core for about 6 minutes, and comes last. So the shipped program now builds in a lane of its own, at a lower priority, and fills that time.

## Tests

Each core has two places. A stage of `verify` takes 10 of the 14, so only light tests run beside it.

It uses about 2 cores, which would leave most of the machine idle for a quarter of an hour. The simulation, the oracle, the models and the lints are held to no clock. They run in that time under `SCHED_IDLE`, which gives way to any other thread at once.

**That is not quite free.** `verify-upgrade` broke `Wait` once beside the simulation, on a machine that had other work too. We suppose that a filler slows the other thread of its core. So the upgrade now has the machine to itself.

## What moved

| to the wide run | why |
| --- | --- |
| the cluster tests and the SDKs' suites with fixed leases | 4,200 s of CPU time with the fixed stages of `verify`, and each test still runs once in CI |
| `verify-long`, `-fixed`, `-adaptive`, `-private`, `-private-fixed`, `-sites-fixed`, `-restores-5` | 30 minutes, one at a time |
| `verify-large` | its bounds need idle cores |

The nodes' faults stay in CI through `verify-sites` and `verify-no-clock`. A second reader would also keep `verify-adaptive`, since no stage in CI now deals them to a plain fleet with clocks. It would cost 4 minutes.

The wide run cannot know which tests depend on the kind of lease, since that shows only in their first run. So it repeats all of them.

## What is left

- No command runs an optimized `inforce`. Whether one would pay for itself was not measured.
- The stages of `verify` that CI keeps take 17 minutes. Two side by side were not tried.
- Splitting the cluster tests into several programs would let them compile side by side.
