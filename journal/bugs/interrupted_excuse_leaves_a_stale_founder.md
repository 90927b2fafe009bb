# After a forced excuse that was interrupted, a later one can choose a stale log

State: open.

**How it showed.** This was found by reading, and has not been reproduced. A forced excuse is interrupted once one node has founded the new history, and is not repeated. The dead member returns, and it and the third node go on in the old history.
After a power cut, all three wait for an operator. Another `excuse --force` would then choose the founder's log, and lose every change that was acknowledged since the first, although two disks hold them.

**Cause.** A forced excuse prefers [the later history of one lineage](old_disk_undoes_forced_excuse.md), and does not know that this one never ran.

**Fix.** None was tried. [The guide](../../docs/nodes.md#excusing-a-dead-node) says how to avoid it.

**Test.** No test shows this yet.
