# A stale fact made a renamed user's old name somebody's again

State: mended.

**How it showed.** An independent tester of [the rule on former names](former_name_vouches_for_itself.md) had an application write one tuple under a user's old name, after the provider had renamed her. A block, a deletion, a `suspend` and a `revoke_all` of that name were then `verified`, and she kept her access. An appointment under the old name did the same, as did a stale grant to a renamed group.

**Cause.** Whatever a name held vouched for it, even if the provider had given the name up. The ledger cannot tell such a name from a deactivated user's, and asked the directory only about exact names in small requests.

**Fix.** A receipt keeps the directory as it was before its request, and asks it at leisure. A name that is deactivated, or that a group has given up, is nobody's unless the provider has it now or it has members. No removal from it is `verified`, not even that of the stale fact: the rename may have moved the same fact to the new name.

A tester of this fix found that any tuple on a group, such as its manager's, passed for a member. Only a `join` or a tuple of `member` does now, as `a_stale_manager_is_no_member_of_an_old_name` shows.

The directory also vouches for its groups, so a block on one that is still empty raises no alarm.

**Test.** The ledger's `a_stale_tuple_leaves_a_renamed_users_old_name_nobodys`. In the state, `neither_stale_facts_nor_an_appointment_make_an_old_name_somebodys` and `a_deactivated_user_and_an_empty_group_are_somebody_in_a_request_of_any_size`. The oracle demands the rule too.

**Cost.** Clearing away the stale facts of a renamed or deleted user is `unverified`. So is a removal from somebody who was deactivated by hand, and is no provider's user.
