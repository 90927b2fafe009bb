# A node whose log had stopped did not exit while its decision log's disk hung

State: mended.

**How it showed.** It was found by reading, in the search for [a hang after Raft's fatal error](truncated_snapshot_stops_leader.md). A node whose log had failed stayed up for as long as the other disk hung. It did not say why it had failed, and nothing restarted it.

**Cause.** The node wrote out its decision log before it reported the error and exited, and waited for that without limit.

**Fix.** It waits 3 s at most, and so does an agent.

**Test.** `a_node_whose_log_has_stopped_ends_and_says_why_although_its_decision_log_hangs`, and `an_agent_that_is_told_to_stop_ends_although_its_decision_log_hangs`.

**Cost.** Lines that the disk has not taken by then are lost. [Applications have the same limit](closing_a_handle_hangs_on_its_log.md).

**Review.** A second reader found that an agent hung in the same way, on a real process, and mended that.
By a further reading, the agent gives up its leases before it waits, so the 3 s delay no write. Its test passed 13 runs of 13, 6 of them with fixed leases.
