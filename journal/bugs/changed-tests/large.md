# Existing tests that changed with the fixes to very large requests

| test | change | verdict of a second reader |
| --- | --- | --- |
| `known_issue_the_largest_request_holds_the_log_for_over_a_second` | It expected over 1 s of CPU time, which a fast machine might no longer take. `known_issue_the_largest_request_holds_the_log_for_all_of_its_work` sends the same request, and expects it to take over 4 times as long as one with a 25th of its changes. It took 37 times as long. | The change was needed, but the ratio alone showed no broken promise. The assertion of 1 s is back, ahead of the ratio, and fails with 1.7 s. The test can now pass only if both hold. It times one such request, where the old one took the longest of three. |

The second reader put that assertion back. Another found the test stricter for it, and no less sure to fail as expected, since either assertion suffices.

These changed when a very long request got a second thread and the right of way. None of them lost an assertion.

| test | change | verdict of a second reader |
| --- | --- | --- |
| the log's cluster tests | Their machine also panicked if a command of 2 MiB shared its batch. | It was stricter. The rule served only to send a delta early, and [went with that](../skipped_entry_was_served.md), as did the two tests of those. The machine is as it was before. |
| `very_long_commands_go_in_order_with_rests_between_and_others_pass` | It passes the new count of leftovers, which is 0. | Needed, and as strict: the times are the same. It fails if a rest waits although nothing is left over. |
| the oracle | Every fourth entry is applied on two threads. | As strict, by reading. The assertions are the same, and now also hold the second thread to the model. |
| the harness of SCIM's tests | It calls both halves of what was `Directory::follow`. | Needed, and as strict, by reading. It notes the groups after `forget_vacated`, and a node before, but the two change different fields. |

These changed when [the early sending of a delta was undone](../skipped_entry_was_served.md). Somebody who wrote neither version checked them by reading, and ran none.

| test | change | verdict of a second reader |
| --- | --- | --- |
| `a_very_long_write_is_fed_before_the_node_has_finished_it_and_only_once` | It is now `no_cache_is_fed_a_very_long_write_that_the_node_may_yet_die_of`, and demands the opposite. | Needed, since it demanded the bug. It still demands that the write is fed once, in a range of its own. A slow machine cannot fail it, but could let an early delta pass, since it watches for only 1 s. It also lost a short first entry, and the assertion that the suspensions reach the node's rights. Both guarded a path that is gone. |
| `a_very_long_command_is_applied_in_a_batch_of_its_own` | It is deleted, with the machine's assertion of the same rule. | Needed, since the rule is gone, and the applier is as it was before that rule. The node still relies on a long command's beginning its batch, which the log's machine still asserts. No unit test gives the node a very long command with short ones behind it. |
| `a_second_thread_changes_nothing` | It no longer compares the early delta with the final one. | As strict, since there is no early delta. It still compares the encoded delta, the effects, the size, the next expiry and the snapshot between one thread and two. It still demands that the delta is not empty, and that the other work has run. |

`requests_up_to_the_limits_stay_within_their_budget`, which CI does not run, now has a thread give freed memory back, as a node does. It used to [charge that to whichever request came by](../one_request_holds_the_log.md#the-second-attempt). Its limits, seeds and requests are unchanged. No second reader has checked this yet.

## With stages

| test | change |
| --- | --- |
| `known_issue_the_largest_request_holds_the_log_for_all_of_its_work` | It is now `the_largest_request_holds_the_log_no_longer_than_a_small_one`, with the same request and both bounds. They apply to the longest of its entries, and each delta is bounded too. |
| `known_issue_an_offboarding_reads_every_group_of_its_subject` | The search still reads them, but not on the log. The state's `an_offboarding_reads_no_more_on_the_log_however_many_groups_its_subject_is_in` and `the_log_takes_the_result_of_a_search_and_does_not_search` take its place. |
| `a_second_thread_changes_nothing`, and the 3 tests of `Threads` | They went with the second thread, as did the oracle's use of it. |
| `a_small_delta_is_quick_unless_it_might_make_a_large_table_grow` | It is now `a_large_table_grows_a_little_with_each_delta_and_loses_no_name`, with the same names and renames besides. Every delta must be quick, and take few pages. |
| `only_a_request_that_proves_costly_waits_its_turn_and_its_lock_out_goes_ahead` | Its users are in 18,000 groups, not 30,000 and 60,000. From 20,000 on the provider's search gives up, and so is not costly. |
| `costly_requests_enter_the_log_one_at_a_time_whoever_sends_them_to_whichever_node` | It asks the audit trail for one change of each entry, so that all 6 fit on a page. |
| `a_model_that_waits_for_a_copy_is_sent_again_without_waiting_for_a_server` | Its server has a lease of 1 s. It needs the sweep to run within one lease, and adaptive ones have become too short for that. |
| `a_backup_from_inside_a_stage_has_none_of_the_request_and_the_archive_has_all` | Backups begin with the request and follow each other, since one that began after the first pieces could miss the stage. |
