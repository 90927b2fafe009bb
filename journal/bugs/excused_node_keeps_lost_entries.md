# An excused node that had committed what the others lost kept those entries in place of the new leader's

State: mended.

**How it showed.** A node was paused, the changes that it had last committed were lost from the other disks, and an operator excused it without `--force`. When it woke, a test build panicked in an assertion of openraft.
A release build has no such assertion. In 5 runs it exited with the false report that its disk had failed, because the log's files refuse to drop committed entries, and its next start repaired it.
In 2 runs of 2 in which only two changes were lost, and the others restarted as it woke, **it ran on and said that it was ready**, but its exports failed with a 503 for as long as we watched.

No wrong answer or further loss was seen, since a vouch counts only with the log's hash (H1). But by reading, that node could have been elected, or copied by a repair, without the changes that were acknowledged just after the excuse.

One old disk is enough, if the third node had lagged. That the excuse then loses those changes is [a known limit](../../docs/nodes.md#excusing-a-dead-node), but the node's return must undo nothing that came later.

**Cause.** An excuse without `--force` keeps the history, so the node accepts the new leader. Raft takes for granted that a leader has every committed entry, and openraft compares nothing up to the follower's committed index.
The node so took the leader's entries for ones that it held. If one append reached past that index, it continued its own log with the leader's later entries, and the two logs then ended alike.

**Fix.** Before Raft sees an append from a leader that is not deposed, the node compares its ids with the last one that it has committed. If they cannot be of one log, it stops and says why. Its next start copies the others' log (D2).
A snapshot that contradicts that entry already stops the node, in every build.

**Test.** The log's `a_member_that_has_committed_what_the_others_lost_stops_and_copies_their_log`. Every excuse now founds a history, so the test loses the changes without one. Without the comparison, its earlier form failed in 6 runs of 6, in openraft's assertion. On real processes, the node now stops in both scenes, and agrees with the others after its next start.

**Cost.** Each append takes one comparison for each of its entries that the node has already committed.

**Review.** A second reader found, by reading, no way for a sound node to stop. A leader whose term is at least the node's has every entry that the node has committed, and the term and that entry come from one report of Raft's, so an old report only misses a divergence.
After a skip, a restore or a forced excuse, the leader is of another history, and its appends are not compared (D8). A snapshot or a purge changes no id, and the comparison reads no entry from the node's log. A repair raises the node's term to its target's before Raft starts.
The rule sees only ids up to the committed index, so it relies on Raft's own comparison for an append that begins beyond it.
