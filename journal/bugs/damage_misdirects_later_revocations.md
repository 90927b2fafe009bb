# After damage to a rename's record, later revocations missed the user, and were not listed

State: mended.

**How it showed.** An independent tester of the operator's tools zeroed the archive's records of two renames. A later deletion came out under the old name, and a later revocation removed nothing. Both people were allowed after the release, and `restore` had listed neither time.

**Cause.** A later request was listed only if it was refused without the lost entries. These applied, to the wrong name.

**Fix.** If the cluster has a provider, `restore` also lists all that follows the first lost record, and says to repeat a renamed person's revocations under both names. It cannot mend them: a deletion has only an id, and the new name was in the lost record.
A stretch of time was not enough, since a tester's release still let the deleted user in. So `restore` now names whoever loses access after the loss, and the release is refused until root [accepts those doubts](../an-undo-is-a-skip.md).

**Test.** The cluster's `a_deletion_is_listed_if_damage_may_have_hit_the_rename_of_its_user`.

**Cost.** `left_out_missing` then has one more stretch, which may overlap others. The operator must look in the provider's log for renames during the lost times.
