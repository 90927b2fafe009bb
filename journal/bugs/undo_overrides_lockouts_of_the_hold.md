# Undoing a mistake lifted the lock-outs that the held cluster had taken

State: mended.

**How it showed.** An independent tester of the operator's tools followed the runbook's undo at `aab1c9f3`. While the cluster was held, somebody was locked out. Root then applied the file from `--left-out`, which had an older grant or `resume` for that person, and after the release the person was in.

**Cause.** The file's changes are older than the hold's lock-outs, but apply after them.

**Fix.** `release` reads the trail back to the restore. It is refused while a later request has undone a suspension, a deactivation or an offboarding, and prints those lock-outs as lines for `inforce apply -`. The provider may undo its own. The file may end [its own](undo_offboards_again.md).

| option | why not |
| --- | --- |
| Refuse the file. | One line would hold back every revocation in it. |
| Drop the lines that conflict. | `apply` would succeed without doing what it says. |
| Lock out again at the release. | Root may have meant to let the person back in, and would not be told. |

**Test.** `no_release_passes_while_left_out_changes_have_undone_a_lockout_of_the_hold`, and the unit tests in the node's `replay/tests/holds.rs`.

**Cost.** A false lock-out of the hold can be lifted only after the release. A release needs the part of the trail that was written since the first restore of the hold.

**Review.** A tester of this fix got a release to pass in two ways. Root's offboarding shared its request with a plain `revoke`, and so passed for a part of the file: now only a marked request does. Or the held cluster's backup was restored before the release: the search now goes back to the restore that began the hold. `lockouts_of_a_hold_outlast_repeated_renames_and_another_restore` has both.
