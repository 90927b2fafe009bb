# A standard error that nobody read hung nodes and agents

State: mended.

**How it showed.** The cases are `blocked_log_stops_nodes` and `blocked_log_stops_agent`. With the pipe full, one broken glass hung every node's state machine while `/readyz` stayed 200, and an agent refused for as long as the pipe was stalled.

**Cause.** Each line was written by the thread that logged it, under whatever lock that held.

**Fix.** A thread of its own writes standard error, from a queue of 4,096 lines. Lines that find it full are dropped and counted. A member's last error and its panics take the same way, and it waits up to 2 s for them before it ends.

**Test.** `a_stalled_standard_error_holds_up_no_line_no_error_and_no_abort` and `each_line_is_either_written_or_counted`, in `cli/src/startup.rs`.
Without the count of dropped lines, the second waits for ever.

**Cost.** Lines are lost while the reader is stalled, and a process that is killed can lose its very last ones. The audit trail does not depend on them.

**Review.** A second reader went through every test that reads a member's log. Those that read it at once could now fail at random, and [wait for the line or stop the member first](changed-tests/leases.md). By reading, every exit and every panic flushes the queue, but an abort for want of memory or of stack does not. The decision log [could still block](blocked_log_stops_decision_log.md).
