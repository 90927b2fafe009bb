# An undo kept the mistake for somebody whom the provider had since renamed

State: mended.

**How it showed.** An independent tester of the operator's tools made a wrong grant, deleted a block and ended a suspension, and had the provider rename the three people. After the runbook's undo, all three were allowed, and every command had exited with 0.

**Cause.** The file of left-out changes has a rename as the facts that it moved then, which included the mistake.

**First fix.** A held node worked out the rename again for what the old name holds now. If the repeat would give other facts, it is refused, with the lines to delete and to add. Somebody whom the hold itself has locked out is left to the release, which demands that lock-out under the new name.

| option | why not |
| --- | --- |
| Let the node mend the request. | A retry would have another body under the same key. |
| Send the provider's own request again. | The operator could no longer delete a part of it. |

That did not compare tuples on a `group:`, nor anything but renames. A member whom the provider removed got no tombstone, if the mistake had deleted the group's block.

**Review.** An independent tester of this fix found 5 more cases, each twice.

| case | cause |
| --- | --- |
| If the mistake was the provider's reactivation of a leaver, she is allowed under her new name. | `mismatch_of_rename` leaves out the deactivation, which a real rename carries in `revise`. |
| A suspension during the hold switches the check off, so the wrong grant is back after `resume`. | `vet_rename` passes any lock-out of the hold. |
| The lines to delete and add are cut at 2 KiB, without notice. | They are an error's detail. |
| A mistaken suspension or deactivation survives. | `apply` warns, and does not stop. |
| After two renames, the middle name in another letter case gets past her block. | The release made people only of the last names. |

**Fix.** [An undo is a skip](../an-undo-is-a-skip.md): `restore --without` judges the later requests again, and the comparison is gone. `apply` refuses a provider's request that follows an edit of the file. A restore makes people of the names that were given up in what it leaves out.

**Test.** The state's `any_request_is_undone_as_if_it_had_never_been_sent`, the cluster's `undoing::without`, and `a_name_that_was_given_up_in_what_is_left_out_is_locked_out_in_any_case`.

**Cost.** A part of a request can no longer be undone, if the provider has sent anything since.
