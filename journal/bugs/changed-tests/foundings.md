# Changed tests: founding records

These tests changed with [founding records](../../founding-records.md).

| test | change | why |
| --- | --- | --- |
| every cluster test, and `verify` | A restore or a later `init` now takes the founding wait. | The flag that skipped it is gone. |
| `learners`: the two `known_issue_` tests | They are ordinary tests, under new names. | The bug is mended. |
| `protocol`'s stage | A node that grants shows its record before each reply. | So does a real link. |
| `a_node_that_has_left_and_come_back_takes_no_cache_to_another_history`, `a_cache_answers_again_once_a_learner_with_a_rehearsals_disk_has_joined_or_gone`, `a_learner_takes_no_cache_to_another_history`, the driver's `the_next_load_tries_a_learner_only_if…` | Replaced by `a_learner_with_a_rehearsals_disk_neither_takes_a_cache_nor_stops_it` and the cluster test `a_rehearsal_can_be_inspected…`. | A rehearsal's disk no longer stops a cache at all, which is stricter. |
| `a_cache_refuses_once_an_unheard_learner_has_shown_another_history` | It no longer feeds the cache a change of members. | The cache has left by then, and applies nothing. |
| `a_cache_never_goes_back_to_an_earlier_history_unless_its_own_is_in_doubt` | It must not go back with other seeds either. In place of ignoring an old node's "compacted", it must not choose that node as its feeder. | Replacements are never forgotten, and a node hangs up on a cache of another history. |
| `a_cache_learns_from_the_log_which_histories…`, `a_cache_takes_no_history_for_the_right_one_by_its_date` | An amended record takes the place of a range or a snapshot. | That is how a cache now learns it. |
| the four tests of the cache's `Handover` | Replaced by those of `Foundings`. That another cluster must have most of the addresses is no longer tested. | That rule is gone: a cluster that names the old one as replaced is followed. |
| `a_restart_between_two_checkpoints_forgets_no_history…` | Replaced by `a_restart_forgets_no_rival_unless_every_seed_has_changed…`. | The file has changed, and forgets less. |
| the five tests of the node's `rivals` | The one about a lying server moved to `heard`. The rest are gone, and `a_new_cluster_does_not_replace_one_that_is_founded_just_after_it` keeps their scenario. | They tested the timing of reports, which no longer counts. |
| `of_two_histories…`, `a_release_that_strays_to_held_old_nodes…` | They use `amend`. A stray amendment is refused. A stray release succeeds, and must take no server. | A release only ends a hold. |
| `a_server_stays_with_a_restored_cluster…` | It waits for the old nodes to retire, and not for lines in the agent's log. | Those lines are gone. |
| `a_new_cluster_acknowledges_nothing_until…` | Split into one test for a restore and one for `init`, whose server is frozen until the founding, and must then allow again. | Side by side, one founding could now retire the other. `init` refuses if it hears a server that has leases. |
| `backups`, `holds`: a restore without the flag | It must reach the nodes, and be refused because they have logs. | It is a rehearsal, and no longer bad usage. |
| `each_role_gets_only_its_own_purposes` | Each role may also open a link for records. | Anybody may carry one. |
| `certificates`, `holds`, `sharing`, `bench hostile` | They read a node's records first, and name the history that they follow. | The links have changed. |

## A model's second reading

Each scene of a stale answer is kept, with its assertion that nothing is allowed. Each deleted test held a rule that is gone, and no mutant was dropped. Three things are less direct than before:

- In `the_next_incarnation_knows…`, the stage keeps the records itself. That a real cache keeps them rests on the test of its file, and on `of_two_histories…`.
- No test has a server that runs throughout a forced `init` beside an old node, since that `init` is now refused.
- An agent does not read the file `histories` of 0.1. The changelog therefore asks to settle two histories before the upgrade.

The guarantees had come to assume that an operator never wrongly says that nodes are stopped. That excluded the very case that the founding wait covers, so the assumption is narrow again.
The limits had also lost a condition of that wait, which is back: no old node of the same name may still answer.
