# A base that went bad under a running lone node stayed bad, and the next start found no state

State: mended.

**How it showed.** [A tester](../runs/storage-0.4.md) overwrote 3 bytes in the base of a lone node, made 200 more writes with a snapshot every 20, and restarted the node cleanly.
It set its log aside and waited for a restore, although it had held the right state in memory until it stopped. Release 0.3 had replaced the file by then. No release has this bug.

**Cause.** [A snapshot adds a delta to the layers of the last](../base-and-deltas.md), and those were verified only at a start, a backup or a transfer.

**Fix.** The thread that writes a snapshot first verifies the last one, if 100 times as long has passed as its last verification took. If that fails, it logs an error, and another snapshot follows at once with a new base.

It does not call the snapshot lost, as a backup does. The cure for that verifies each file that it keeps, so a bad file of idempotency keys, which memory cannot replace, would have stopped a node that runs on today.

**Test.** `a_base_that_goes_bad_is_replaced_although_nobody_asks_for_the_snapshot` and `finding_a_bad_file_that_memory_cannot_replace_does_not_stop_the_node`, in `inforce-log`.
They use the real disk and applier with a small machine of their own. The tester's scene was not run again on real processes.

**Cost.** At most 1% of a core, by construction and not by measurement. A snapshot that verifies is later by the time that reading the last one takes.
While a file of keys is bad, each verification leads to a new base.

**The rest of the class.** That left a lone node to need a restore if it stopped before the next verification. An idle one never looked, and the page cache could hide damage beneath it. Three more rules close what can be closed.

| when the file goes bad | what happens now |
| --- | --- |
| as it is written | Every file of a snapshot is synced, dropped from the page cache and read back before it is published. So the old base and the log that it was made from are dropped only after that. A mismatch stops the node, with its old snapshot in place. |
| under a running lone node | It reads its snapshot off the device every 10 s, or after 100 times as long as that took, and writes a new one from memory. |
| just before a clean stop | It looks once more, and stops only when the new one is written. |

Nodes with peers do only the first, since reading gigabytes off the device would delay their logs' syncs, and a peer has a copy. Keeping the last base and its deltas as a spare was the other way. It doubles the disk, and both copies share the device.
The tests are `a_base_that_is_not_read_back_as_it_was_written_replaces_nothing`, and on real processes `a_lone_node_replaces_a_bad_base_before_it_stops` and `a_lone_node_that_is_idle_replaces_a_bad_base_and_can_then_be_killed`. None can show that a read reaches the device. Each new file is now read once, and we have not timed that.

**What no design can save.** A lone node has its state in memory and on one disk. If the disk goes bad while the process is down, or the process is killed before it has looked, both are gone, and only a backup and the archive have the state. A drive's own cache may also answer a read.
