# After an undo, a change of title locks a user out, and adding a member does nothing

State: mended.

**How it showed.** An independent tester of restores had the provider reactivate Ana after `--until`, and take Bo out of a group. Root repeated the left-out file and released, and checks were right. But the directory showed Ana as inactive and Bo as a member. A change of her title then deactivated her, and adding him succeeded and left him denied. Both errors deny. Removing him and adding him again lets him in.

**Cause.** `list_repeated_members` lists root's joins, but unlists nobody for a `leave`. `note_reactivations` ends only a deactivation that was made by hand, and hers was the provider's.

**Fix.** A `leave` takes a member off the provider's list if [its request was the provider's](../undoing.md). An administrator's removal leaves her listed, even across a rename, so that no full list brings her back. Whoever root reactivates during a hold is shown as active, which lets in nobody who was not in already.

**Test.** `an_undo_shows_a_reactivated_user_as_active_in_the_directory` and `after_an_undo_a_full_list_brings_back_only_whom_the_provider_itself_had_removed`, in the crate `state`.
