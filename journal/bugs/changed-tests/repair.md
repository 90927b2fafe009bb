# Tests that changed with the fixes to the repair

| test | change | verdict |
| --- | --- | --- |
| `members::a_change_of_voters_that_its_leader_left_half_done_is_completed` | The 2 new voters copy the log, and are stopped, before they are added. | The scene was wrong. Two empty voters of the new 3 look just like two that committed alone and were wiped, and `roster add` lets a node vote only once it has caught up. The change is still left half done, and the assertions are the same. |
| `poison::nodes_that_were_wiped_in_turn_do_not_call_an_entry_unacknowledged` | The log is put back on 2 nodes instead of 1, and the watermarks are cleared. | The scene was wrong. It wiped all nodes at once, which wipes in turn never do, and 2 empty disks of 3 must wait. Every node still begins its evidence beside an empty log, so it is as strict. |
| `repair::tests::excuses_count_only_while_a_majority_remains` | With 1 empty and 2 excused of 5, it expects a wait. A new case has 1 empty and 1 excused go on. | The old expectation was the bug: those 3 may have committed alone. It still shows that an excuse counts, and that it does not without a majority. |
| `disk::tests::a_log_of_another_version_is_refused_and_left_alone` | It tries format 3 too, and compares every file. | It is stricter. |
| `repairs::a_member_that_is_gone_can_be_excused_while_a_majority_remains` | It reads the new result. | It is stricter, since it also demands that no history is founded. |
| The fixtures of `disk::tests`, `repair::tests` and `fallbacks`, and `parking_is_remembered_…` | Logs and watermarks name a history, and parking has a watermark of its own. | These were needed, and are as strict. |

These changed with [rule D10](../interrupted_excuse_leaves_a_stale_founder.md):

| test | change | why |
| --- | --- | --- |
| `known_issue_a_parked_node_follows_a_history_that_never_ran` | It is a plain test, under a new name. If the parked node waits, the founder is emptied. All 3 nodes must then hold every change. | The bug is mended. A node that follows the founder still fails it. |
| `witnesses::a_node_that_is_parked_or_asked_to_join_…` | The parked node's term is the founding's. | A parked node now follows a history that has not run only if it has voted for it. |
| The repair's simulation | The toy Raft keeps its records for each history, and an excuse lasts for one run of a node. | Two histories can now exist at once. The earlier scenes draw the same events, and still allow only one history. |

A second reader checked them:

| test | verdict |
| --- | --- |
| `a_parked_node_does_not_follow_a_history_that_never_ran` | It is as strict. A node that copies the founder's log still fails the first comparison, and the third node is now compared too. |
| `witnesses::a_node_that_is_parked_or_asked_to_join_…` | The change was needed, and the assertions are the same. A new test holds the refusal for the terms that the fixture no longer has. |
| The repair's simulation | By reading, the earlier scenes still demand one history and every commit. |
| `receiver::tests::longest_request` | It fills the new field `generation` too, so it is still the longest. |

`disks::empty_old_and_damaged_disks_are_repaired_under_load_with_no_check_refused` failed once on a machine with a load of 130, and its message was lost. It was not changed.
At a load of 100 to 180 it then passed 28 runs of 28, half of them with fixed leases. At a lower priority it failed 2 of 9, both times by refused checks alone.
In one of those, each agent had been starved for over 1 s, at different times. In the other, 1 check was refused, and no lapse was long enough to be logged. So starvation is the likely cause of the first failure, but that is not proved.

## When caches stopped ordering histories by date

| test | change |
| --- | --- |
| `known_issue_a_cache_follows_old_nodes_that_return_after_a_misdated_restore` | It is now `nor_do_they_after_a_misdated_restore`, with the same scene and assertion, and must pass. |
| `a_cache_never_goes_back_to_an_earlier_history_unless_its_own_is_in_doubt` | The restored head lists the history that it has replaced, as a node's does. |
| `a_cache_leaves_for_a_later_history_…`, `another_cluster_takes_no_cache_…` | They ask the cache which histories it admits or has heard of, where they compared generations. |
| `a_reload_takes_no_snapshot_of_another_cluster_until_most_nodes_offer_one` | It makes the same calls and expects the same answers. The order of its histories is given by lists, and not by dates. |
| `a_restore_changes_the_origin_and_keeps_the_cluster` | It calls `contradicts`, which is stricter, since `excludes` is gone. |
| `receiver::tests::longest_request` | It fills the field `follows`, which has taken the place of `generation`. |

## When entries began to carry the time of a majority's clocks

| test | change |
| --- | --- |
| The tests in the log's `clock.rs` | They give the size of the roster to the clock, and no longer to each call. Their assertions are the same. |
| Fixtures that make a `Stamp` or an `At` | They set `lead_ms` to 0, which keeps their meaning. |
| `poison::supervised` | It also restarts a node that a forced excuse has stopped, for the new tests. The earlier ones excuse nobody by force. |

## A second reader's verdicts on the last two tables

| test | verdict |
| --- | --- |
| `nor_do_they_after_a_misdated_restore` | The scene and the assertion are the same, so it is as strict. |
| `a_cache_never_goes_back_to_an_earlier_history_unless_its_own_is_in_doubt` | The change was needed, and the assertions are the same. |
| `a_cache_leaves_for_a_later_history_…` | It is as strict, since it asks what a reload would load. |
| `a_reload_takes_no_snapshot_of_another_cluster_until_most_nodes_offer_one` | It is as strict. |
| `a_restore_changes_the_origin_and_keeps_the_cluster` | It is stricter. |
| `receiver::tests::longest_request` | The change was needed, and it is as strict. |
| The tests in `clock.rs`, and the fixtures with a `Stamp` or an `At` | The changes were needed, and are as strict. |
| `poison::supervised` | It accepts one more reason for a stop. Only a forced excuse gives that reason, so by reading it changes nothing for the earlier tests. |

## When one node of another cluster began to count

| test | change |
| --- | --- |
| `another_cluster_takes_no_cache_until_it_stands_for_most_of_the_roster` | It demanded that a cache go on answering beside one such node, which was [the bug](../init_on_few_addresses_lets_old_nodes_return.md). `one_node_of_another_cluster_stops_a_cache_from_answering_for_its_own` demands the opposite. Its part on relayed grants is now `another_clusters_feeder_takes_no_cache`. The tests in `known.rs` hold that a minority's state is never loaded. |
| The mutant `one-node-takes-a-cache-to-another-cluster` | It was the new rule. `node-of-another-cluster-is-ignored` takes its place. |
| `of_two_histories_a_server_follows_neither_until_a_release_says_which` | It also puts a checkpoint back, and sends a release to the old node. The right release has the new flag. |

A second reader checked them, by reading:

| test | verdict |
| --- | --- |
| `one_node_of_another_cluster_stops_a_cache_from_answering_for_its_own` | The reversal was needed: a cache sees the same replies in both cases, so no rule could pass the old test and keep promise 2. It is stricter about answers. It gives up the demand that a cache stay available beside such a node, which is a recorded cost. |
| `another_clusters_feeder_takes_no_cache` | Its assertion on relayed grants is the same. |
| The mutant `node-of-another-cluster-is-ignored` | It brings the bug back, and the reversed test is among those that must catch it. |
| `of_two_histories_a_server_follows_neither_until_a_release_says_which` | It is stricter, since it keeps its assertions and adds two faults. The flag was needed. |

Three tests that were expected to fail were replaced with their fixes. A second reader checked them, by reading:

| was | is | verdict |
| --- | --- | --- |
| `known_issue_a_release_that_strays_to_held_old_nodes_takes_a_cache_back` | `a_release_that_strays_to_held_old_nodes_is_refused` | The old test played the node's part itself, so no fix in the node could pass it. The new one runs the same scene on real nodes, and demands the refusal and that the server does not allow. |
| `known_issue_a_slow_clock_that_has_heard_no_other_lets_an_overdue_grant_allow` | `the_first_lease_waits_for_a_majoritys_clocks_and_carries_the_right_ones_time` | The old test asked for a time that such a node cannot know. The new one demands that it grants nothing until it does, and then makes the same demand of the lease, less 10 ms for rounding. |
| `known_issue_a_cache_that_old_nodes_feed_is_late_to_ask_a_new_node` | `a_cache_that_old_nodes_feed_soon_asks_a_new_node` | It has the same scene and assertions. |

## The founding wait

These changed with [the fix for new nodes](../new_node_is_asked_late.md).

| was | is | why | second reader |
| --- | --- | --- | --- |
| `known_issue_a_new_node_vouches_before_a_cache_that_old_nodes_feed_has_asked_again` | `a_new_cluster_acknowledges_nothing_until_a_server_that_old_nodes_feed_has_heard_it` | The old test took a vouch for an acknowledgement, and the fix keeps requests out of the log instead. The new one runs the scene on real nodes, and demands that the server does not allow once a revocation is acknowledged. | As strict in what is promised, and the change was needed. |
| The harness of the cluster tests, and that of the node's own | They start their nodes with the founding wait skipped. | It would add 10 s to every test. That test, and the restore in the deployment tests, do wait. | Needed. It hides only the waits, which those tests show. |
| The clusters of `inforce-lab` and of its tests | They skip the wait too, unless they run another build. | A plain `init` now waits. They start as they did before. | Needed, and as strict: no assertion changed, and those clusters took no wait before. |
| `a_founding_replaces_what_is_first_reported_by_4_s_after_it` | `a_founding_that_skips_the_wait_replaces_what_is_first_reported_by_4_s_after_it` | It has the same assertions. Other nodes [take no later report](../two_foundings_replace_each_other.md), which a new test holds. | Needed, and as strict. The new test holds the other rule to the millisecond. |

## The entries that `skip` drops

This changed with [the rule that `skip` asks every member](../skip_calls_a_used_entry_unused.md):

| test | change | why |
| --- | --- | --- |
| `poison::an_entry_that_crashes_every_node_is_named_skipped_and_audited` | The stand-in that commits the entry now fails on it too, and its node's disk is no longer wiped afterwards. The assertions are the same. | The old scene was the bug: a node could apply the entry and lose its disk, and `skip` then needed no `--accept-loss`. The log's tests now demand the flag after such a loss. |

A second reader checked it:

| test | verdict |
| --- | --- |
| `poison::an_entry_that_crashes_every_node_is_named_skipped_and_audited` | The change was needed, and no assertion is weaker. The test passes with both kinds of lease. It no longer skips beside a wiped node, which the log's `an_entry_that_only_a_lost_disk_knew_to_be_used_is_skipped_only_knowingly` now does. |
