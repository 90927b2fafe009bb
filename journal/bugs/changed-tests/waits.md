# Changed tests: waits and failovers

| test | change |
| --- | --- |
| `Scene::commit`, and so most tests of `sync` | It names the server beside the LSN, since a bare one is refused. |
| `a_wait_fails_for_a_commit_that_a_failover_has_lost`, `a_wait_fails_while_the_feed_follows_a_replaced_primary` | They try every form of wait, and each must fail. Before, a wait could also pass by putting the deletion in force. |
| `known_issue_a_wait_that_names_no_server_succeeds_for_a_lost_commit`, `known_issue_a_wait_that_names_no_server_goes_by_a_replaced_primary` | They are part of those two. |
| `every_confirmed_commit_is_in_force_through_faults` | Its clerks name the server inside the transaction. A wait may get a 409 only if the clerk's connection has died. Before, a clerk with `synchronous_commit = off` was excused from its check after any crash. Its faults, seed and checks are the same. |
| `a_bad_row_is_named_and_holds_up_no_revocation`, `a_refused_tuple_does_not_keep_its_old_expiry` | The wait beside a bad block must now fail and name it. The count of 4 is read from the metric. |
| `what_the_stream_does_not_tell_is_found_in_the_tables` | The new database's grant must be held back until it is accepted. Its wait for a lost LSN names the server. |
| `a_source_owns_its_relations_and_needs_no_wider_right`, `a_transaction_applies_at_one_position_or_else_takes_before_it_gives` | Their waits without an LSN say `any_server`. |
| `a_restored_cluster_is_brought_up_to_the_tables` | Its wait must fail until `unknown-servers` is struck off, as every removal is unverified until then. |
| `a_request_under_an_older_claim_or_cursor_changes_nothing` | It also leaves a mark, which must outlast a claim and a restore. |
| `an_lsn_may_name_its_server` | It is `a_wait_names_its_server`, and a bare LSN is among the wrong texts. |
| `test_a_wait_for_a_commit_ends_with_the_answer_of_its_feed` | Its waits name a server. Those that name none must be refused, and a gap must fail one. |
