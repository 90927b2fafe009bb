# Tests that changed with the fixes to the feed, the caches and logging

| test | change | verdict |
| --- | --- | --- |
| `checkpoint::a_useless_checkpoint_is_not_loaded_again_although_the_disk_keeps_it` | It waits for the deletion, which is now done on a spare thread. | It was needed, and is as strict. |
| `checkpoint::a_new_head_over_an_old_state_is_not_loaded` | It follows new signatures. | It was needed, and is as strict. |

The second reader changed the following, and a third has checked them by reading: they were needed, and are as strict. The 2 new starts in the last row follow from a deliberate change of the rule, and are still demanded exactly. A member now writes its lines a moment after it logs them. Each test demands the same words as before.

| test | change |
| --- | --- |
| `agents::a_checkpoint_from_before_the_nodes_snapshots…`, `disks::a_power_cut_that_drops_every_unsynced_byte…` | They wait for the first download's line before the kill, and stop the agent before they count the lines. |
| `break_glass::a_node_that_restarts_does_not_log_an_old_access_again` | It stops the node before it counts the lines. |
| `archives::a_gap_is_reported…` | It waits for the line before it kills the archiver. |
| `break_glass::somebody_else_reviews_it…`, `disks::an_excuse_that_would_lose…`, the test in `disks.rs` that looks for "set aside", `formats::a_worker_refuses_another_releases_region…`, `in_force::a_server_started_amid_revocations…` | They wait for the line. |
| the tests in `sharing.rs` | They wait for the line that ends the load, which follows all that they look for. |
| the protocol's `a_cache_on_a_slow_line_tries_each_other_feeder_once…` | It demands exactly 2 new starts in place of 1, since [the rule has changed](../slow_server_restarts_its_range.md). |

These changed with the later fixes for servers that are far behind, distant or deaf, and for slow sources:

| test | change | verdict |
| --- | --- | --- |
| The expected failures for a server that is far behind, a distant cache and a deaf cache | They are plain tests under new names, with the same bodies. | It was needed, and is as strict. |
| `known_issue_a_slow_source_holds_up_a_start_for_over_five_seconds` | `a_slow_source_holds_up_a_start_for_under_five_seconds` replaces it, with the same speed and limit and 3 more cases. It now has a node, since the fix compares the source with one. | It was needed, and is as strict: it now also demands every frame, in order. |
| `links_that_share_a_spent_allowance_keep_to_its_rate_and_none_falls_quiet` | It first runs the snapshots' allowance into debt, which the past now draws on. Its limits are the same. | It was needed, and was as strict. It has changed again, below. |
| `a_server_that_downloads_all_that_it_can_gets_36_mib_a_second_and_still_renews` | It books the past in whichever bucket the product chooses. Its limits are the same. | It was needed, and is as strict. |
| the simulation | Its judge records both leases of a reply whose floor rises, and its random policy raises floors. | It was needed, and is as strict. The judge reads the reply by its own code, and judges a stale answer without any lease. Three mutants of the rising floor fail it. |

The second reader of those changed the following, since a server in debt for snapshots now gets 28 MiB a second in place of 4:

| test | change | verdict of a third reader, by reading |
| --- | --- | --- |
| `links_that_share_a_spent_allowance_keep_to_its_rate_and_none_falls_quiet` | It has 384 links of 3 MiB in place of 64 of 10 MiB, so that the whole still takes 32 s, and each piece still waits for about 1 s. Its limits are the same. | It is as strict. It bounds the third's suppression to 200 ms as it did the second's, and now also demands none after the second. |
| `a_server_that_downloads_all_that_it_can_gets_36_mib_a_second_and_still_renews` | It books the past by the product's own function. Its limits are the same. | It is as strict. The first two times are now exact, and the third has a lower limit. `the_suppression_is_in_proportion_to_what_the_earlier_outages_cost` holds the growth. |
| `a_node_vouches_for_exactly_what_n3_allows` | Its model records both leases of a reply, which are one unless the floor rises. | It is as strict. It still demands the exact answer after each outage. |
| `certificates::one_certificate_gets_only_so_many_links_incarnations_and_reports` | It comes back as the last incarnation that was admitted, and not the first. A node remembers 4 here and admits one a second, so on a busy machine it had rightly forgotten the first, and the test failed. Its limits are the same. | It is as strict. Each stall has the same limits as before. |

The changes were needed, since the old tests demanded what the guarantees forbid. All four run in virtual time, so a busy machine cannot fail them.

Another reader found all four needed and as strict, by reading. The first still bounds the time from both sides, at the new rate, and the second still holds a server to 36 MiB a second in all.
The third and its new variant draw random cases, and passed 200,000 each.

These changed with the fixes for TCP timeouts and for distant servers among near ones:

| test | change | verdict |
| --- | --- | --- |
| the tests' `Line`, which has moved from `distance.rs` to `line.rs` | A lapse now ends only when a lease has arrived that is still running, which is stricter. Following one spare link no longer uses up the others, as in the driver. It can have 5 nodes. | It was needed. The lapse is stricter. The spare links are more lenient, and right: `Feed::follow` takes only that node's spare. By reading, the old model was wrong about the driver, and no limit has changed. |
| `known_issue_a_server_that_meets_a_few_tcp_timeouts_is_suppressed` | It is a plain test in `cuts.rs`, with the same cases and limit, and two more cases. | It is as strict. |
| `known_issue_a_cache_at_800_ms_refuses_when_its_feeder_freezes` | 800 ms is a case of the plain test, and the expected failure is at 1 s. | It is as strict: what was expected to fail must now pass. |
| `known_issue_a_distant_cache_among_near_ones_is_suppressed_when_its_feeder_freezes` | It is a plain test, with its case and five more. | It is as strict. |
| `a_node_vouches_for_exactly_what_n3_allows`, `so_it_does_when_floors_rise` | A floor that rises must be exactly N2's for the time that it holds, and not for the whole length. Nothing changes for a floor that does not rise. | It was needed, and is as strict. It still demands the exact floor, and N2 applies to each of a reply's two leases. The longer one's floor is still demanded to be all that the node has applied. |

The second reader of those changed the following, which demanded a suppression after [2 faults, where 3 are promised](../two_faults_suppress.md). Each now demands that there is none after the second, and one after the third.

| test | change |
| --- | --- |
| `one_outage_is_forgiven_however_long_and_a_third_soon_after_it_is_not` | It has one more outage, which earns the 4.5 s of a third. It was named for the second. |
| `the_suppression_follows_the_third_crash_ends_within_five_seconds_and_decays` | It demands no suppression for 2 crashes and over 4 s for the third, in place of 3 times that grow. Its other limits are the same. |
| `a_cache_that_reloads_after_each_outage_is_suppressed_like_one_that_does_not` | It has one more outage. |
| `one_stall_holds_a_write_for_under_a_second_and_only_a_third_stall_outlasts_its_end` | It has one more stall. It was named for the second. |

These changed with [a surplus for spent allowances](../spent_allowance_delays_recovery.md), and are as they were again since that was undone:

| test | change | verdict |
| --- | --- | --- |
| `known_issue_8_private_caches_catch_up_late_once_broken_links_have_spent_the_allowance` | It became a plain test. | It was as strict. |
| the other tests of `feed/pieces.rs` and `incarnations/allowance.rs` | Their server got no turn at the surplus. | Those of recovery were as strict. Those that hold a server to 36 MiB a second were weaker, since no real server was held to that any more. |
| `join`, in `feed/snapshots/tests.rs` | It shared a function with new tests. | It was as strict. |

`a_private_cache_keeps_the_same_promise_with_leases_of_its_own` failed in a full run, and then in 14 of 150 runs side by side with fixed leases. It demanded that the very next write count a cache that had just been thawed.
In the 5 failures that were traced, that write came within about 10 ms of the cache's first answer and counted it as fenced, and writes counted it again from about 35 ms on. The test was not run this way on earlier code.
The test now waits until two writes 500 ms apart count both caches, demands that within promise 18's 5 s, and then makes its last assertion as before. A second reader found that no promise backs the old demand, and that the assertions about stale answers are intact. The 5 s were added at that reader's request.

The cause has since been proved. In 2 more failures out of 60 runs, the nodes logged their replies: two of them gave the thawed cache a lease of 20 to 27 ms. It had asked before it read its feed, and a lease is shortened by the time for which its cache has been behind and has heard nothing, which was nearly the whole second.
The cache caught up and answered under those leases, they ran out, and the next write did not have to wait for it. In the trace that was read in full, it had whole leases from a majority again 26 ms after the short ones.
A cache that far behind is usually given no lease at all. This one got some because it had advanced less than a second before, and because nodes that have waited 2 s for their first caches take the fleet for slow, and find nobody late for 4 s.
The protocol's `thaws::` tests play both cases in virtual time. That of the short lease fails if leases are not shortened.
**No promise is broken.** The cache refuses from before its leases end until it has the write, which is promise 4, and that is well within promise 18's 5 s. A third reader therefore agrees that the old demand was wrong, and that the new test is as strict about every promise.

This changed with [the fix for near feeders](../near_feeder_hides_distance.md):

| test | change | verdict |
| --- | --- | --- |
| `known_issue_a_cache_that_is_near_only_its_feeder_refuses_when_that_freezes` | It is a plain test, at 3 distances and 12 phases. `Line` counts requests. | It was needed, and is stricter: the old case and its limit are among the 36. It runs in virtual time, so load cannot fail it. |

These changed with [the lifelines](../../lifelines.md). [A second reader](second-reading-of-0.3.md) has checked them.

| test | change |
| --- | --- |
| the protocol's world | Stricter. A cache has a link to a node only while it wants one, as a real one does. |
| `a_site_that_loses_all_its_relays…` | Stricter. A check waits under 200 ms, where 900 were allowed. |
| 4 expected failures of sites | They are plain tests, with more cases and tighter bounds. |
| `a_node_vouches_for_exactly_what_n3_allows` | As strict. Its requests are numbered by their time, as a relay's are. |
| `Available`, without a site's relays | Stricter. A check has 300 ms and 6 round trips, where it shared 13 with its round, and only a fault within that time excuses it. The round keeps its own bound. For a few commits a check had 1 round trip, which leaves no time to dial if its node has failed too. |
| `Available`, with `--clock none` | A check has 3 round trips more. No earlier run had both lines and no clock, so none is judged differently. |
| the drills `dead_relay` and `slow_cache` | Restored. |
| the drill `slow_node` | Stricter. It counts a cache without a lease too, except for the restarted one before its first. In 4 of 3,000 seeds the first form failed, and in the 2 that we traced that cache rightly asked the slow node for log that the others had compacted. |

These changed with [the further lifelines](../lifeline_fails_with_the_relays.md). No second reader has checked them.

| test | change |
| --- | --- |
| the expected failure of a node that fails with the relays | It is a plain test of 20 scenes with the same bound. The old scene is the first, after 12 s of calm in place of 20. |
| `Available`, without a site's relays | Stricter. A check has 3 round trips, for 6, unless its server or a node has had a fault in the last 10 s. |

Two loosenings of the checker remain, since the old bounds were false and no tighter one follows from what `status` shows.

- A look at a node may take 1 s, and a lease counts as that look's length and what is left. `status` waits 500 ms for a relay that has just fallen silent, so a limit of 500 ms would only lose the look, and lengthen the next.
- A server's lease that no node has seen counts as 1.5 s. That happens only while every node is down, and its relay's lease bounds it too.

The simulation knows every lease, and holds both cases to their true lengths.
