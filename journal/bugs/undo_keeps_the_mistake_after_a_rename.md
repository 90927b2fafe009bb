# An undo kept the mistake for somebody whom the provider had since renamed

State: open, in part.

**How it showed.** An independent tester of the operator's tools made a wrong grant, deleted a block and ended a suspension, and had the provider rename the three people. After the runbook's undo, all three were allowed, and every command had exited with 0.

**Cause.** The file of left-out changes has a rename as the facts that it moved then, which included the mistake.

**Fix.** A held node works out the rename again for what the old name holds now. If the repeat would give other facts, it is refused, with the lines to delete and to add. Somebody whom the hold itself has locked out is left to the release, which demands that lock-out under the new name.

| option | why not |
| --- | --- |
| Let the node mend the request. | A retry would have another body under the same key. |
| Send the provider's own request again. | The operator could no longer delete a part of it. |

**Test.** The cluster's `a_repeated_rename_moves_what_its_old_name_holds_without_the_mistake`.

**Cost.** `apply` stops once for each such rename.

**What remains.** Tuples on a `group:` are repeated in a request of their own, and are not compared. The test is `known_issue_a_repeated_rename_keeps_a_mistaken_tuple_on_a_group`.
Only renames are compared. The tester once saw that a member whom the provider removed gets no tombstone, if the mistake had deleted the group's block. `apply` warns of that, and it has no test.

**Review.** An independent tester of this fix found 5 more cases, each twice. None has a fix or a test.

| case | cause |
| --- | --- |
| If the mistake was the provider's reactivation of a leaver, she is allowed under her new name. | `mismatch_of_rename` leaves out the deactivation, which a real rename carries in `revise`. |
| A suspension during the hold switches the check off, so the wrong grant is back after `resume`. | `vet_rename` passes any lock-out of the hold. |
| The lines to delete and add are cut at 2 KiB, without notice. | They are an error's detail. |
| A mistaken suspension or deactivation survives. | `apply` warns, and does not stop. |
| After two renames, the middle name in another letter case gets past her block. | Not traced here. |
