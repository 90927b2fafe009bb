# Existing tests that changed with the fixes to floods of costly requests and of handshakes

| test | change |
| --- | --- |
| `known_issue_costly_requests_of_several_callers_add_up` | It counted what one node's admission lets in, but the bound is now at the leader. `costly_requests_enter_the_log_one_at_a_time_whoever_sends_them_to_whichever_node` allows 1 in the log where it allowed 2, and the gate's own test counts 100 senders. |
| Admission's `a_client_that_has_used_its_quota_holds_up_only_itself` | The caller's second request is now a costly one too, since her cheap ones no longer wait behind those. |
| `known_issue_strangers_at_many_addresses_keep_a_node_out` | It is the first case of `strangers_at_many_addresses_or_at_its_own_keep_no_node_out`, with the same numbers. Its helper takes them as arguments. |
| Both tests in the cluster's `strangers.rs` | Their strangers now have a node's key. Without one they would no longer make handshakes slow, which is what these tests need. |
| Both tests in `budgets.rs` that attack every route | They have gained bodies of many values. The node's has also gained watches, SCIM's lists, an export's view and the directory's users, after its earlier attacks. |

A second reader checked each of these, by reading.

| test | verdict |
| --- | --- |
| `known_issue_costly_requests_of_several_callers_add_up` | The change was needed, and the new test is stricter. |
| Admission's `a_client_that_has_used_its_quota_holds_up_only_itself` | The change was needed. It still shows that the quota holds up its own caller and no other. |
| `known_issue_strangers_at_many_addresses_keep_a_node_out` | It is as strict. |
| Both tests in the cluster's `strangers.rs` | The change was needed, and their limits are the same. |
| Both tests in `budgets.rs` that attack every route | They only gained attacks. |

The second reader changed one row in each of two of admission's tests, since [ordinary moves and roles are now brief](../moves_and_roles_commit_singly.md). Another reader found both needed, by reading. The first allows more moves to wait, which is right since only a scope's move is searched, and the cost of a long role is now held by a test of its own.

| test | change |
| --- | --- |
| `few_costly_requests_of_one_caller_wait_for_the_log_whatever_the_rights` | With the right `change`, 62 moves may wait where 8 might. Such a move searches nothing. |
| `the_leader_is_told_of_each_request_that_may_cost_more_than_its_size_says` | A role is claimed as brief, and is held to that at its position. |

These changed when [cheap requests were told from costly ones](../cheap_requests_wait_among_costly_ones.md).

| test | change |
| --- | --- |
| `costly_requests_enter_the_log_one_at_a_time_whoever_sends_them_to_whichever_node` | Each user is now in 600 groups, since a rename that moves nothing is no longer costly. Its delay and its assertion are the same. |
| `a_rename_does_not_pass_for_a_usual_change_because_it_was_none_when_it_arrived` | Its user is now in 600 groups, for the same reason. Its assertions are the same. |
| `an_offboarding_that_is_taken_for_brief_applies_only_if_it_is` | It has lost the case of 3,000 grants, which is now brief. `an_offboarding_is_brief_whatever_its_subjects_hold` demands that those are marked, and not removed one by one. |
| `a_scoped_administrator_cannot_queue_costly_moves_even_by_hanging_up` | It counted all entries before the revocation, and each request now has a cheap first try among those. It counts the moves that were judged in full, by the audit trail. Its load and its limit are the same. |

A second reader checked those four, and ran the two cluster tests against two faults: every request passes for brief, and a costly one meets neither its quota nor the leader's window.

| test | verdict |
| --- | --- |
| `costly_requests_enter_the_log_one_at_a_time_whoever_sends_them_to_whichever_node` | The change was needed, and it is as strict. It fails under both faults. |
| `a_rename_does_not_pass_for_a_usual_change_because_it_was_none_when_it_arrived` | The change was needed, and it is as strict, by reading. |
| `an_offboarding_that_is_taken_for_brief_applies_only_if_it_is` | The lost case is brief by design, and the other test holds it, by reading. |
| `a_scoped_administrator_cannot_queue_costly_moves_even_by_hanging_up` | A change was needed, but **it then passed under both faults**, since a client that hangs up after 10 ms seldom gets a second try. The second reader replaced its load: the 100 moves are sent at once, and abandoned after 400 ms. It counts those that were not yet in force then, and its limit is 25 instead of 50. It counts 0 to 2, and 34 under either fault. A third reader finds it stricter than the one that it replaces. By reading, a busy machine cannot fail it: it counts entries, and a move whose client has hung up gets no second try. A machine that lets few moves in within the 400 ms makes it pass without proving much. |
| `what_is_in_force_in_another_history_counts_for_nothing` | The second reader changed it, since [a node's latest word now counts](../excused_node_puts_writes_in_force.md), and not its highest. It still demands that another origin's counts for nothing. A third reader finds it as strict, by reading, and it uses no clock. |
