# Changed tests: ties, and the stand-in after every restore

| test | change |
| --- | --- |
| protocol: `a_node_that_may_not_know_of_a_revert_takes_one_vote_more` | It tested doubt and the spread of wall clocks, which [ties](../../ties.md) have replaced. `two_nodes_of_which_one_may_have_been_reverted_take_one_vote_more` demands the same of a node without ties, and of four other ways to disagree. |
| protocol: the test of `peers.rs`; cluster: `a_node_states_what_its_peers_have_vouched_for_and_no_tie_once_it_hears_none` | A node that hears no peer states no tie, where it was doubted. Either way it makes no bare majority. |
| state: `lost_entries_leave_a_stand_in_even_if_no_agent_was_ever_on_record` | Stricter. A cluster without holds [is no longer spared](../restore_misjudges_missing_servers.md). |
| cluster: three tests of `undoing/releasing.rs`, `a_second_undo_within_a_hold_keeps_its_lockouts_and_the_providers_users`, `a_restore_replaces_a_history_of_0_1_0_whose_nodes_then_retire` | They strike off `unknown-servers` after the restore, as the runbook says. |
| cluster: `the_restore_in_the_runbook_prints_what_it_shows_and_lets_nobody_back_in` | It runs the runbook unchanged, which now strikes off first. It used to add a warning to the expected output. |
