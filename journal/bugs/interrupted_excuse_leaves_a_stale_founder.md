# After a forced excuse that was interrupted, other nodes followed a stale log

State: mended.

**How it showed.** A forced excuse was interrupted once one node had founded the new history. The dead member returned, and it and the third node went on in the old history.
A later `excuse --force` chose the founder's log, and a node that was parked copied it without any command. Either lost every change that was acknowledged since, although two disks held them. An interrupted skip did the same.

**Cause.** A forced excuse, a skip and a parked node preferred [the later history of one lineage](old_disk_undoes_forced_excuse.md). Nothing on any disk said whether the earlier one had gone on since the founding.

**Fix.** Rule D10: a founding is an election. Its voters first make its generation their term, durably, so the old history can go on only in a later term, whatever the clocks say.
A parked node follows a later history only if that has the highest log, and has either run or had the node's last vote. A node keeps its term across histories, so two foundings are ordered too.
A node that has restarted since its vote is not made to join, because the old history may have taken changes while the founder worked.
A forced excuse and a skip refuse beside an earlier history if the latest has had no leader, or has the lower log. The refusal says which log to move away.

Two other designs were considered. If the voters left the old history for good, every interrupted command would need an operator. If the founding recorded the end of its source, a member that was left out could veto it with entries that never committed.

**Test.** `a_parked_node_does_not_follow_a_history_that_never_ran` and `a_history_that_never_ran_does_not_replace_one_that_went_on` lost an acknowledged change without the fix.
`a_node_that_has_restarted_since_its_vote_is_not_made_to_join`, 3 tests in `witnesses.rs` and 1 in `memory.rs` hold the other clauses.
The repair's simulation now interrupts skips and forced excuses at any step, among nodes that die, return, are cut off and are parked, and disks that go back. Without the fix it finds this bug at seed 3. It also demands a way out of every state, and found [one more bug](sibling_history_wins.md).
`a_forced_excuse_founds_a_history_though_the_terms_are_ahead_of_the_clock` and `a_skip_founds_a_history_though_the_terms_are_ahead_of_the_clock` fail unless a founding's generation is raised above the voters' terms.
Without the skip's refusal, `a_history_that_never_ran_does_not_replace_one_that_went_on` fails too.

**Cost.** A founding takes one more round and one sync on each voter. Messages between nodes changed.
A forced excuse that was interrupted after the founding cannot simply be repeated: the operator must first move the earlier logs away. A stale founder takes no part until it is emptied.
A voter's disk that is put back after the vote counts as bad.

**Review.** By reading, a second reader tried two commands at once, a repair that ends between the vote and the founding, and a node that runs Raft while it loads. Such a node has ended its repair, so it refuses a ballot, and a forced excuse restarts it as parked.
No fault was found. The simulation still has no founding during a change of the roster.
