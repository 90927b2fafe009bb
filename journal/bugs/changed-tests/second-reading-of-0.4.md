# The rest of 0.4: a second reading

A model that wrote none of these changes read every hunk that removes a line from a test, a judge or a stage, from `b8d87f4a` to `58f6dfec` and from `e54d61be` to `1598ff51`. [Another had read the span between](new-loop-and-storage.md). It also compared the names of all Rust and Python tests in 0.3 and now.

## Made strict again

| test | what had happened | now |
| --- | --- | --- |
| `a_session_outlives_the_reload_of_its_servers_relays` | `2a428f27` put another test in its place, and said nothing of it. No list had it. | It is back, unchanged. |
| `a_link_that_is_removed_is_judged_for_the_other_spellings_of_its_userset` | It went with [a design that lost](../../links-judged-once.md), although it demands only a right verdict. No list had it. | It is back, unchanged. |
| The helper `strike_off_unknown_servers` | It passed if a restore had left no stand-in. | It demands one, in all 10 places. |
| `processes_count_exactly_what_threads_do` | It went from 920 seeds to 25, and checked no exit status. | It may fail only for having too few seeds. A new unit test passes every count, the rare ones too, through the text that processes exchange. The 3,000 seeds demand success. It still has 25 seeds, since 920 would take minutes. |

## Weaker, and left so

| test or promise | change | verdict |
| --- | --- | --- |
| `verify-large` | It has 20 cores and no busy neighbour, where it had 7. The tests' build also optimizes the index and the ledger fully, which no list had. | **Easier.** Its bounds, load and seed stand. The product [does not pass it reliably on a crowded machine](../slow_plans_delay_small_writes.md), and the README says so. |
| G6 | Retiring a model and deleting a store may wait 500 ms for a staged request. In 0.3 they never did. | **Narrowed**, after `verify-large` had failed 4 times of 4. Nothing is acknowledged meanwhile, so no answer is stale. But access through that store or model ends up to 0.5 s later. |
| The simulation's bounds on a write and a check | They gain the run's cadence, which is 7 or 25 ms in two runs of five. | **Weaker** in those runs, by just what P5 costs. The others keep the old bounds, and no rule of safety changed. |
| The simulation's drills | They switch the cadence off. | As strict as before, since there was no cadence. But **no drill bounds a wait in a fleet of 13 relays or more.** Storms have the cadence, and `cadence.rs` times it without faults. |
| `a_confirmation_delays_no_write` | It now rewrites the request into that of a cache of 0.3. No list had it. | **Narrower.** Nothing holds a round of today's cache to this. |
| `checks_that_need_rounds_without_pause_do_not_keep_a_crowded_relay_full` | It has only caches without a clock. | Narrower than when it was added, within 0.4. Its bounds stand. |
| `it_plays_scenarios` | It weighs 24 cores and not 8. No list had it. | Easier. Its assertions stand. |
| The example's `test_a_live_view_does_not_follow_its_chart_to_another_ward` | The view may show the old ward again before it closes. | Slightly weaker, and of need: it is open until the feed has brought the transfer. It may never show the new ward. |
| The ledger's tests of slips | A typo gets no suggestion. | A feature has gone. The verdicts stand. |
| `a_link_is_judged_once_for_a_large_ward_and_finds_whoever_keeps_anything` | It went with the design that lost. | It was never in a release, and [its bug is open](../discharges_swamp_the_nodes.md). |

## As strict, or stricter

| test | why |
| --- | --- |
| `schemathesis_finds_no_server_error` | One answer is right in each case, and the audit trail chooses it. A server that refuses without a revocation fails the test. A second server must allow. |
| `the_operators_pages_work_as_printed` | Its revocation must still exit with 0, and its strike-off must succeed. The 3 s are L5's 2 s, which apply now that a guard has had sessions. It no longer shows a removal just after a change of roster in a cluster without holds. |
| `a_node_writes_little_for_a_few_changes_to_a_large_state` | The bound and the counted changes stand. A node that kept writing bases would fail in the wait or in the count. |
| [Those that leave out `timing`](timing.md) | They compare all that they did. |
| [Those of sources](sources.md), but for the live view | They list new routes, or reach their scenes by a feed. |
| [Those of witnesses](witnesses.md), and [of ties and stand-ins](reverts-and-restores.md) | They demand the same or more. |
| [Those of proved verdicts](proofs.md) | Nearly all expect a more careful verdict. The oracle excuses less, except that an expiry which leads to no block may be `verified`, and brute force checks that. The fuzzer times a receipt once, and not the best of five. |
| The two scenes of large sites | Their old bounds are expected failures, and the README has the bug. |
| `a_release_waits_for_the_later_requests_…`, `a_batch_that_proves_too_little_fails`, the tests of CI's schedule | Their assertions stand, or follow a new rule of the schedule. |
| Not listed before: the tests of `filters.rs`, `certificates.rs`, `site_operations.rs` and `unheard_revocations.rs` | They expect exit code 3 where a success had claimed too much. |
| Not listed before: the rolling upgrade, and the undo of renames | `verify-upgrade` has a real 0.3 in place of one binary with two versions. The checker lets a write wait out a server that restarts, in that stage only. `restore --without` replaced the editing of renames, with tests of its own. |
| Not listed before: `a_node_that_is_down_holds_the_version_back_…` | An older server may now return after the rise, and must answer rightly. An older node still may not. |
| Not listed before: the weights of four stages of `verify` | They have 6 or 4 cores and not 7, which is harder. |
| Not listed before: the second run with fixed leases | It is left out only for tests that have no server and never ask about leases. |

`verify-witnesses` is new, and makes 2,000 checks a second where the other stages make 8,000.

The fixes after `1598ff51`, up to `fa7d0aee`, only add to the tests.
