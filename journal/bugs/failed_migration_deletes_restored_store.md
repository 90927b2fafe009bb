# A migration that a restore had ended deleted the store that the restore had brought back

State: mended.

**How it showed.** On a real node, a store was deleted so as to be migrated again. During that copy the cluster was restored from a backup that had the earlier, whole store.
`store migrate` then failed, deleted the restored store, and said that it had deleted its unfinished copy.

**Cause.** A migration [writes only to the history in which it began](import_goes_on_after_restore.md), but its clean-up named no history. A migrated store keeps its id, so the earlier store had the same one.

**Fix.** The clean-up names the history too. If it fails, the command says that the unfinished copy must be deleted, if the cluster still has it.

**Test.** The cluster test `a_failed_copy_deletes_no_store_that_a_restore_has_brought_back`. [One test changed](changed-tests/tears.md), since it demanded the deletion.

**Cost.** If the new history has the unfinished copy, an operator must delete it, as after a migration that was killed. It denies too much meanwhile, and allows nothing that its source did not.

**Review.** By reading, the clean-up goes the way of the copy's own writes, and a refusal deletes nothing. The test restores only once the source has stalled, so its order is forced.
