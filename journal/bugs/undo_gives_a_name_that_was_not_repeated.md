# After an undo, the directory had a user under another name than her access

State: mended.

**How it showed.** A developer found it by reading. The provider renames a user twice, and the second rename is the mistake. After the release the directory had her last name, so her deactivation missed the one that held her access. An independent tester of restores had suspected a like case: after a repeated rename of case alone, the directory kept the old spelling.

**Cause.** The release took any repeated rename for all of them, and knew a rename only by the deactivation of the old name.

**Fix.** The directory [follows each rename as it is repeated](../undoing.md). If her last name holds anything too, the provider's lock-out reaches both.

**Test.** `a_user_has_the_last_name_that_root_has_repeated_and_is_locked_out_under_each` and `an_undo_keeps_a_rename_of_case_alone`, in the crate `state`.
