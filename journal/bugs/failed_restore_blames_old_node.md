# The repeat of a restore that had failed blamed a node of the old cluster

State: mended.

**How it showed.** The syncs of 2 new nodes of 3 failed during their first copy, so the restored cluster waited for an operator. The repeat of `restore` said that node-1 of the old cluster was still running. That was the new node-1, at the same address. Nothing was lost. The case is `restore-failing-syncs`.

**Cause.** The command knows only that a node at an old address has a log. Neither it nor the runbook said how to repeat a restore.

**Fix.** The message names both causes, and the runbook says to empty all the new nodes first. The refusal itself is right, since a restore never overwrites a log.

**Test.** `backups::a_backup_taken_under_load_is_restored_into_other_nodes_once_the_old_ones_are_stopped` holds the message.

**Review.** A second reader ran `restore-interrupted` and `restore-failing-syncs` with 3 nodes, 5 times in all. The restore stuck 8 times, the repeat gave the new message, and emptying the nodes and restoring again worked each time, with nothing lost. In 6 of those the watermarks were left in place, as the runbook leaves them. Only the message is mended: such a restore still needs that step by hand.
