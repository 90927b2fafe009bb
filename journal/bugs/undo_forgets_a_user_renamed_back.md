# After an undo, the provider could not lock out a user whom it had renamed and renamed back

State: mended.

**How it showed.** An independent tester of restores had the provider rename a user after `--until`, and rename her back. Root repeated the left-out file, and released. A deactivation by id got a 404, and she stayed allowed. So did the members of a group that was renamed and renamed back.

**Cause.** The restore remembered a record only if its last name differed from its first. But repeating the first rename made the directory forget the record in any case.

**Fix.** The restore also remembers each record whose last name was the subject of a `revoke_all` in what it left out, which is how a rename gives up a name. The release then takes it back in like any other. [A line for each rename](../undoing.md) has since replaced that.

**Test.** `a_provider_locks_out_a_user_whom_it_renamed_and_renamed_back_in_what_was_left_out`, in the crate `state`.

**Cost.** The restore keeps those subjects in memory while it runs. No format changed.
