# A few changes make every member write, or fetch, the whole state again

State: mended.

**How it showed.** With 303 million grants and 5,000 changes a second, each node wrote 55 to 66 MB a second and a server about 38, where the log needs about 1. A leader that was killed took 64 s to be ready again, and a follower 44.
Writes waited up to 1.8 s when a node returned. The last page of a million SCIM users took 45 ms, against 3 for the first. No answer was stale or wrong.

**Cause.**

1. A node's snapshot and a server's checkpoint each hold the whole state, and the next is due after an amount of log that does not grow with the state.
2. A leader that dies under load has entries that were never committed. Its repair takes a log that does not continue from those for a gap, and copies a peer's snapshot and log.
3. A node takes writes as soon as it has applied its read index, before it says that it is ready, and however far the log has moved on since.
4. A page of users is found by walking past all the earlier ones.

**Fix.** [A node stores a base and deltas](../base-and-deltas.md), and so does a server. A killed leader copies its own snapshot, and a returning node leaves writes to the others until it is current. A page of users is found by counted runs.

**Test.**

| cause | test |
| --- | --- |
| 1 | `a_node_writes_little_for_a_few_changes_to_a_large_state` and `a_checkpoint_has_what_changed_and_not_the_whole_state`, in the cluster's `storage.rs` |
| 2 | `a_leader_with_an_uncommitted_entry_keeps_its_snapshot`, in the log's `returns.rs` |
| 3 | `a_returning_node_takes_no_write_before_it_is_ready`, in `storage.rs`. Its state is small, so that node is not also far behind. |
| 4 | `no_page_of_users_is_found_by_walking_past_all_the_earlier_ones`, in SCIM's `searches.rs` |

**Cost.** A backup can be half as large again. A node that has restarted turns writes away for its first 2 s.
