# A stale fact makes a renamed user's old name somebody's again

State: open.

**How it shows.** An independent tester of [the rule on former names](former_name_vouches_for_itself.md) had an application write one tuple under a user's old name, after the provider had renamed her. A block, a deletion, a `suspend` and a `revoke_all` of that name were then `verified`, and she kept her access.

**Cause.** Whatever a name holds now vouches for it, even if the provider has given the name up.

**Fix.** None has been tried. The ledger cannot tell such a name from a deactivated user's. A receipt would have to ask the directory about each, in any letter case and in a request of any size.

**Test.** The ledger's `known_issue_a_stale_tuple_makes_a_renamed_users_old_name_somebodys`.
