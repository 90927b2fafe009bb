# An undo put the provider's newer users out of its reach, and let a renamed leaver in

State: mended.

**How it showed.** An independent tester of restores had the provider rename a user after the mistake, and deactivate her during the hold. Root repeated the left-out file, the release passed, and she was allowed under her new name. The provider's next request for her id got a 404, as did one for any user or group that it had created after the mistake.

**Cause.** The file has the changes to access, and none of the directory's records. So the id led to the old name, and to nothing once that name was vacated.

**Fix.** `restore --left-out` replays to the archive's end in any case. It now leaves in the state each record whose name is new there. A deactivation or a deletion of such an id applies to the later name too. The release takes a record into the directory, with its memberships, if its name is free and root has repeated its rename, or some fact mentions it. The release's review also carries an administrator's lock-out across a repeated rename.

| option | why not |
| --- | --- |
| Restore the directory as of the archive's end. | The mistake may be the provider's own. |
| Put the provider's requests in the file. | A creation would need an API that takes an id. A rename would fail after a deletion in the hold, and later grants would still reach the new name. |

**Test.** The state's `trust_tests::undoing`, and the cluster's `lockouts_of_a_hold_outlast_repeated_renames_and_another_restore`.

**Cost.** A snapshot has one more field. The release's entry takes time for each record that it takes in.

**What remains.** Nothing can know of a rename that no archive holds. The release's guesses have given way to [lines in the file](../undoing.md).
