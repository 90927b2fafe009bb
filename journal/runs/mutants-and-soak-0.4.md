# Mutants and new seeds on 0.4

All of this ran on `1598ff51`, in 80 minutes, on 6 cores of a machine whose load was 100 to 600. No run covers a later fix. No stale answer and no loss was found. Five stages of `verify` failed on availability or on waits.

## New seeds

We ran the stages' commands directly, and not `cargo xtask soak`, which wants 8 cores. **The soak has not passed on 0.4.**

| test | seeds | result |
| --- | --- | --- |
| The simulation, in all scenes | 1,000 from 518568180, where a soak has 30,000 | No violation. The command **failed** with "prove too little", since no relay restarted unnoticed. |
| | about 160 from 130693876 | No violation until we stopped it. |
| The oracle | 150 each from 2696722452, 574803750 and 1524685764 | All agreed. Two more batches were stopped. |
| The property tests of `api`, `log`, `protocol` and `scim`, and the workers' stress test | 781240863 and 264737249 | Passed. |
| The fuzzer up to the limits, in the tests' build | 781240863 | Passed. Seed 264737249 was stopped. |

`verify` had the release build, 3 cores and 2,000 checks a second, where CI has about 7 cores and 8,000. At such loads the checker excuses many refusals as starvation, so a pass says little about availability.

| stage | seed | load at its end | result |
| --- | --- | --- | --- |
| `verify-witnesses` | 823637616 | 585 | passed |
| `verify-no-clock` | 484543560 | 497 | **failed** `Available`: 5 checks waited 306 to 380 ms, amid other slow ones |
| `verify-adaptive` | 900789821 | 220 | passed |
| `verify-sites-no-clock` | 453977400 | 147 | passed |
| `verify-holds` | 204079187 | 133 | passed |
| `verify-scopes` | 413455283 | 120 | passed |
| `verify-absences` | 645579999 | 112 | passed |
| `verify-restores` | 680518077 | 117 | passed |
| `verify-sites` | 769931350 | 140 | passed |
| `verify-private` | 786279583 | 146 | **failed** `Available`: [a check was refused while the nodes were split](../bugs/split_nodes_leave_a_cache_waiting.md) |
| `verify-fixed` | 462314089 | 206 | passed |
| `verify-restores-5` | 780098045 | 167 | passed |
| `verify-sites-fixed` | 507103781 | 518 | **failed** `Available`: a healthy cache refused 64 checks, from 420 ms after one of its site's relays was cut off |
| `verify-private-fixed` | 68063746 | 230 | **failed** `Wait` 154 times. Those that it printed waited 1 to 3.7 s |
| `verify-large` | 635172022 | 158 | **failed** `Wait` 6 times, [as is known](../bugs/slow_plans_delay_small_writes.md), and `Available` once, at 342 ms |

We traced none of these to a cause. All three stages with 5 nodes and private caches failed, and they are also among the heaviest. `verify-long` was stopped after a minute. `verify-upgrade`, `openapi` and `openfga` did not run.

## Mutants

There were 408, of which 99 are new or changed since 0.3.

| | new or changed | older | all |
| --- | --- | --- | --- |
| died | 97 | 215 | 312 |
| survived the tests that they name | 1 | 6 | 7 |
| stopped before a result | 1 | 6 | 7 |
| not run | 0 | 82 | 82 |

| survivor | why | now |
| --- | --- | --- |
| `shared-proof-keeps-its-reading` | A later rule refuses the same check, unless a warrant outlasts the deadline. | A new test kills it. |
| `excuse-keeps-the-term` | The founding already raises the term to the time. | A new test kills it. |
| `slow-clock-borrows-a-fast-one` | The vote hides which clock was borrowed. | A new test kills it. |
| `retired-node-grants` | Its cluster test passes with it. | It names the unit tests that kill it. |
| `check-is-refused-before-an-expiry` | Its cluster test passed with it 3 times. We do not know why. | It names the protocol's tests, 5 of which fail. |
| `node-asks-no-member` | All 8 tests of `foundings::` pass with it. Probably a new node's telling the old ones hides it. | **It still survives.** |
| `starting-node-shows-no-record` | So do they with this one. Probably a later update publishes the record. | **It still survives.** |

We have not proved those two equivalent, and `cargo xtask mutants` should be expected to fail on them.

The 7 that were stopped are `merged-delta-forgets-ended-sets`, which is new and outlasted 4 minutes of the oracle, `join-outlives-the-binding`, `mirror-outlives-its-tuple`, `tombstone-outlives-its-tuple`, `small-write-replaces-a-staged-value`, `plan-forgets-a-name-that-it-lacked` and `ended-set-spoils-no-plan`. Any of them may be a survivor.
Of those not run, 24 are the oracle's, 19 of stages, 16 the simulation's, 7 of `verify`, and 16 of others. Two mutants of `lineage.rs` were added later, and are not counted.

### How they ran

A build for each mutant gave 76 results in half an hour, and one build of the cluster tests took over 10 minutes. So the rest shared one build. Each changed function began with a mutated copy of its body, which a variable of the environment switched on. About a dozen mutants do not fit that form, and were not run.
That build had less optimization. Some runs had only a part of the named tests, or one scene of the simulation.

Such a death counts only if the same test, or the same seed, then passed with no mutant. For 6, that second run was a long random test, which we stopped once it had lasted twice as long without failing.
Two mutants first died of a test that has nothing to do with them: `a_server_that_is_cut_off_is_counted_as_unheard_and_ends_its_holds` and `a_job_of_a_shell_that_has_a_trap_is_asked_to_end`. We took that for the crowded machine, and ran each again against the test that is meant for it, which failed too. Other deaths in cluster tests may be such accidents.

## The last full run

We stopped the full run at `6fb7d132` after 35 minutes, since the host had withheld 38 to 59% of the machine in each sample from its 25th minute on. Seven stages had failed.
Five of `verify` proved nothing, since no check fell outside a stall: `absences`, `witnesses`, `restores-5`, `no-clock` and `upgrade`. In `witnesses` a server had also not gone back to them. `1598ff51` failed `absences` in the same way just then. One test each of `python` and `c-fixed` failed too.
In a second, shorter run, `absences` and `upgrade` failed again, and `openapi` met a 503 for a lapsed lease. With the machine nearly to themselves, each of these passed, unchanged. `integration` was not completed at that commit, nor were `deploy-pages`, `java`, `openfga`, `scim`, `nginx`, `envoy` and `verify-large`.
