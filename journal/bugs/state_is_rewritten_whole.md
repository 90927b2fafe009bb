# A few changes make every member write, or fetch, the whole state again

State: open.

**How it showed.** With 303 million grants and 5,000 changes a second, each node wrote 55 to 66 MB a second and a server about 38, where the log needs about 1. A leader that was killed took 64 s to be ready again, and a follower 44.
Writes waited up to 1.8 s when a node returned. The last page of a million SCIM users took 45 ms, against 3 for the first. No answer was stale or wrong.

**Cause.**

1. A node's snapshot and a server's checkpoint each hold the whole state, and the next is due after an amount of log that does not grow with the state.
2. A leader that dies under load has entries that were never committed. Its repair takes a log that does not continue from those for a gap, and copies a peer's snapshot and log.
3. A node takes writes as soon as it has applied its read index, before it says that it is ready, and however far the log has moved on since.
4. A page of users is found by walking past all the earlier ones.

**Fix.** None yet. The plan is to store a base and the deltas since, and to write a new base only when those have grown large.

**Test.** Each of these is expected to fail.

| cause | test | what it sees today |
| --- | --- | --- |
| 1 | `known_issue_a_node_writes_its_whole_state_again_after_a_few_changes`, in the cluster's `storage.rs` | 15 MB of new files for 200 small changes, with `--snapshot-every 50` |
| 1 | `known_issue_a_checkpoint_has_the_whole_state_and_not_what_changed`, beside it | 25 MB for 5 MB of changes |
| 2 | `known_issue_a_leader_with_one_uncommitted_entry_fetches_the_whole_state_again`, in the log's `returns.rs` | Its snapshot is replaced. Without that entry it is kept. |
| 3 | `known_issue_a_returning_node_takes_writes_before_it_is_ready`, in `storage.rs` | A write succeeds at a node that is still `starting`. The test's state is small, so that node is not also far behind. |
| 4 | `known_issue_the_last_page_of_users_costs_far_more_than_the_first`, in SCIM's `searches.rs` | 136 µs against 3, among 30,000 users. It compares the quickest of 500 tries, since the walk leaves nothing to count. |
