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

**What remains.** A lone node still needs a restore if it stops between the damage and the next verification, and an idle node takes no snapshot. The files are read through the page cache, which can hide damage beneath it.
