# `skip` dropped an entry that servers could have used, without `--accept-loss`

State: mended.

**How it showed.** [A review](skipped_entry_was_served.md) found the first of three ways by reading, and tests of the log then forced each of them.

- Every node dies of an entry after it has handed the entry to its feed.
- A learner gets past the entry and may feed servers, while every voter dies of it.
- One voter gets past it, and that voter's disk is then replaced or rolled back.

Each time `skip` went ahead without `--accept-loss`, and recorded that the entry was never acknowledged. That was true. But a server could have let somebody in by a change that the audit trail lacks (promise 19), and nothing told the operator so.

**Cause.** `skip` asked only whether a client had been told of the entry. That takes a reply and a majority of the voters, whereas one node of any kind can feed a server, and does so before it replies.

**Fix.** One rule replaces the three that there were (S1). `skip` needs `--accept-loss` unless every node that has been a member since the entry is parked, and remembers that it let nobody use the entry.
A node notes the use in the file that it already keeps for `skip`. It does so before its rights, its vouch, its feed or a reader of its state can see the entry.
A node remembers nothing if its watermark shows that its disk has gone back (D5). No rollback can be noticed that the watermark does not show, as to a copy that has all that the node has synced.

**Test.** In the log, `an_entry_that_was_used_though_no_node_finished_it_is_skipped_only_knowingly`, `an_entry_that_only_a_learner_has_used_is_skipped_only_knowingly` and `a_rollback_hides_no_use_of_an_entry`.
Each fails under the old rules. `an_entry_that_only_a_lost_disk_knew_to_be_used_is_skipped_only_knowingly` wipes the disk instead. `a_note_that_may_have_gone_back_clears_no_entry` adds any disk that is known bad, as an empty one is, and the rollback of a parked node. The node's `the_log_is_told_before_anybody_can_use_an_entry` holds the order within a node. [One existing test changed](changed-tests/repair.md).

**Cost.** `skip` needs `--accept-loss` more often: while the cluster has a learner, and after any one voter's disk has been replaced or rolled back. Each batch takes a third small write to the page cache, which is not synced. No format changed.

**Review.** A second reader killed 3 real nodes at the writes of that file. Killed before the use, they were parked after 3 crashes, and `skip` needed no flag. Killed after it, they were parked as soon, and `skip` demanded the flag.
With the new write hanging, on a follower or on the leader, `status`, metrics, checks and new servers were answered as promptly as when the batch's first write hangs, and writes through another node went on as they do then: at once, or when the leader had handed over after 10 s.
That write holds the state's lock, so, by reading, a read that was just about to take the lock now waits for the disk too. With the write failing for lack of room, the nodes emptied the file and went on.
By reading, no node that can have applied the entry is missing from the members that are asked. The scene with the wiped disk found [another bug](stopped_repair_keeps_its_files.md).
