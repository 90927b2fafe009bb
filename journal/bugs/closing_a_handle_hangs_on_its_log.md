# An application could not close its handle, or exit, while its decision log's disk hung

State: mended.

**How it showed.** It was found by reading. Closing a handle, flushing, and the hook at a process's exit all waited for the disk without limit, and so did `inforce check`. No check waited.

**Cause.** The caller wrote the lines itself. [Only nodes and agents](stopped_node_hangs_on.md) gave that a time limit.

**Fix.** The log's own thread writes them, and a caller waits at most 3 s for it, and then says so on standard error. The thread goes on, so the lines are written if the disk recovers while the process lives. Nodes and agents use the same limit, in place of their own.
No answer depends on the log, which [prefers to lose lines](../../docs/decision-log.md#what-can-be-lost), so there is nothing to refuse.

**Test.** `a_disk_that_hangs_keeps_nobody_from_flushing_or_closing_and_gets_the_lines_afterwards` in `crates/decisions`.

**Cost.** An application that is ending loses the lines that the disk has not taken within 3 s.

**Review.** By reading, a flush waits for a round that begins after it was asked for, and a forked child waits for none of its parent's threads. The conformance test of the decision log, which covers a fork and the exit, passes in all five languages.
