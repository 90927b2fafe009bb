# An administrator can stay locked out although her user is active

State: open.

**How it shows.** An independent tester of the fixes got a 403 in three ways. `Bo` is appointed with `--user bo`, and the provider renames `bo`. Or she is appointed under her `externalId`, is deactivated, and root takes her out of `scim/deactivated`. Or she is reactivated with a new `externalId`. The first came with [the spellings of one person](../people.md), and 0.2 has the others.

**Cause.** The old name's deactivation now reaches her spelling, and `Directory::locks_out` tests that name although she is stated to be another. In the others, only the present `externalId` was activated, and only while the user was deactivated.

**Fix, in part.** From the third edition on, `active: true` reactivates every administrator who is that user and no other, unless her name is or was a user's.

**What remains.** The first way. For a sign-in no design can mend it. A token that says `Bo` may be hers, or that of a newcomer whom the provider has given the name and not yet sent. The token and the state are the same, and the newcomer would get her rights. Appoint her under her new name, or under her `externalId`.

Her API tokens could be told from a newcomer's, but we built nothing for them. They would have to ignore the old name's deactivation. That is the same fact as `join Bo scim/deactivated`, by which an operator locks her out, and which would then succeed and leave her in.

**Test.** `an_administrator_under_an_external_id_comes_back_with_her_user` and `known_issue_a_rename_locks_out_an_administrator_who_is_spelt_like_the_old_name`, in the state.
