# The release carries a lock-out across a rename only from the name in the restored state

State: open.

**How it showed.** An independent tester of restores had the provider rename ana to ana.ruiz after `--until`, and then to ana.berg. During the hold root ran `suspend ana.ruiz --allow-unknown`, and applied the left-out file. The release passed, and ana.berg was allowed. The same goes for the first name of a user who was created after `--until`. The suspension warns that it reached nobody, and exits with 3.

**Cause.** The restore remembers only a user's name in the restored state, and her last one.

**Fix.** None was tried. The restore would have to note the names in between, which changes what a snapshot stores.

**Test.** `known_issue_an_undo_carries_no_lockout_from_a_name_between_two_renames`, in the crate `state`, shows that the list of renames which the release reviews lacks the name.
