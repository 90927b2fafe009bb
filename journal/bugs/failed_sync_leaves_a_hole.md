# After a failed sync, a restarted node appended behind a hole

State: mended.

**How it showed.** A thin pool filled for a moment. Two nodes exited, were restarted, and acknowledged a revocation. After a clean reboot both logs were corrupt, and the revocation was undone.

**Cause.** The kernel marks pages clean when their writeback fails. The restarted node read them from the page cache, and its own sync wrote nothing.

**Fix.** Rule D9: every start writes the last file of the log anew. raft-log syncs a file before it writes to the next, so no earlier file can have such a hole.

**Test.** `disk::tests::a_start_relies_on_no_byte_whose_sync_may_have_failed` in `inforce-log`.

**Cost.** A start writes up to 16 MB and one entry, and needs room for that.

**Review.** A second reader checked, by reading the pinned raft-log, that a new file gets its first byte only after the sync of the one before. So writing the last file anew is enough.
