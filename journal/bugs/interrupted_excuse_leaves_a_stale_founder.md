# After a forced excuse that was interrupted, a parked node can follow a stale log

State: open.

**How it showed.** This was found by reading, and then reproduced in a test. A forced excuse is interrupted once one node has founded the new history, and is not repeated. The dead member returns, and it and the third node go on in the old history.
After a power cut, all three wait for an operator. Another `excuse --force` then chose the founder's log, and lost every change that was acknowledged since the first, although two disks held them. That much is mended.

**Cause.** A forced excuse, a skip and a parked node prefer [the later history of one lineage](old_disk_undoes_forced_excuse.md), and did not know that this one never ran.

**Fix.** A forced excuse and a skip refuse if the latest history has had no leader and a voter holds an earlier one. The refusal says which log to move away.
A founding's term now always equals its generation, so the end of a log shows whether its history has had a leader.

**What remains.** A parked node still copies the founder's log without any command, and the same changes are lost. It takes the stale founder, and then either an entry that crashes the nodes, or a second excuse or skip that stops a node and is interrupted, with the founder down until then.
A skip relies on parked nodes following a history that has not run yet, and no report tells the two cases apart, so no fix was tried for this part. [The guide](../../docs/nodes.md#excusing-a-dead-node) says how to avoid it.

**Test.** `a_history_that_never_ran_does_not_replace_one_that_went_on` lost an acknowledged change without the fix. `an_interrupted_excuse_is_repeated_once_the_earlier_log_is_moved_away` holds the way out.
`known_issue_a_parked_node_follows_a_history_that_never_ran` shows what remains, and is expected to fail.

**Cost.** A forced excuse that was interrupted after the founding can no longer simply be repeated: the operator must first move the earlier logs away. No format changed.

**Review.** A second reader read the fix, and found nothing. It only adds a refusal, and leaves a founding among logs of one history as it was.
