# Existing tests that changed when the tests were pooled and seeded

No duration, count of cases, limit or assertion changed. [The decision's page](../../pooling-tests.md) gives the reasons.

| test | change |
| --- | --- |
| the log's 86 cluster tests | They run once. `fixed-leases` ran them again, with a variable that nothing in `crates/log` reads. |
| the 12 tests of conditions that need no OpenFGA | They run once, in `integration`. `openfga` ran them again. |
| every Rust test | It runs in a process of its own, and fails if it takes 30 minutes. |
| the SDKs' suites | The run with fixed leases is a stage of its own, such as `go-fixed`. |
| the 6 stages of `verify`, and the short run for mutants | They have the seeds 1 to 6, and 1. The seed now also decides retries, nodes and questions. Each probe gets another seed, and repeats its stream after a restart. |
| the oracle | It runs seeds 0 to 999, in place of 1,000 new ones. |
| property tests, schemathesis, the comparison with OpenFGA's CEL, the worker's stress test, `bench scale` and `bench models` | They have the seed 1. |
| a test with two clusters | They share one turn. With a turn each, it never ended on 4 cores or fewer. |
| `it_plays_scenarios_draws_them_and_leaves_nothing_behind` | It runs under `nice`. |
| ruff and the console's Biome | They moved to the stages `lint-python` and `lint-javascript`. |

## A model's second reading

Nothing is weakened, by a comparison of `xtask` and `.ci` with those of `cc27b581`.

- Every stage is there, with its flags and durations. So are the doctests, the runs with fixed leases, and each ignored test that a stage ran. The two runs that went were exact repeats.
- A test must report that it has passed, a stage without tests fails, and no job is tried again. A failed build fails what waits for it, and in CI a missing tool fails the run.
- No file that ruff checked is exempt now. The simulation's 3,000 seeds still play the storm under every regime, and the new scenes besides.
- The limit on a run that hangs is still 85 minutes on 32 cores. It is longer on smaller machines.
