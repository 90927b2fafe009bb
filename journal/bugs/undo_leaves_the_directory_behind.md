# After an undo, a change of title locks a user out, and adding a member does nothing

State: open.

**How it showed.** An independent tester of restores had the provider reactivate Ana after `--until`, and take Bo out of a group. Root repeated the left-out file and released, and checks were right. But the directory showed Ana as inactive and Bo as a member. A change of her title then deactivated her, and adding him succeeded and left him denied. Both errors deny. Removing him and adding him again lets him in.

**Cause.** `list_repeated_members` lists root's joins, but unlists nobody for a `leave`. `note_reactivations` ends only a deactivation that was made by hand, and hers was the provider's.

**Fix.** None was tried. Both should follow root's `leave` during a hold. That changes what the provider's next request lets in, so it must tell a repeated change from a new one of root's own.

**Test.** `known_issue_an_undo_leaves_a_reactivated_user_inactive_in_the_directory`, in the crate `state`, shows Ana's case.
