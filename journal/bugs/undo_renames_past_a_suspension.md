# The release carries a lock-out across a rename only from the name in the restored state

State: mended.

**How it showed.** An independent tester of restores had the provider rename ana to ana.ruiz after `--until`, and then to ana.berg. During the hold root ran `suspend ana.ruiz --allow-unknown`, and applied the left-out file. The release passed, and ana.berg was allowed. The same goes for the first name of a user who was created after `--until`. The suspension warns that it reached nobody, and exits with 3.

**Cause.** The restore remembers only a user's name in the restored state, and her last one.

**Fix.** [Each repeated rename says whose it is](../undoing.md), so the release reads them all from the trail. It carries an administrator's lock-out to everybody who has since given up any spelling of that name. The provider's goes only to the user whom it named, and so spares the name's next holder.

**Test.** `a_lockout_is_carried_from_any_spelling_of_any_name_that_its_subject_has_had` and `a_name_that_is_used_again_means_each_holder_unless_the_provider_says_which`, in the crate `node`.

**Cost.** A lock-out of a name that two people have had is demanded for both.
