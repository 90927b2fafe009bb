# A repeated deletion keeps a user who has two spellings

State: open.

**How it shows.** An independent tester of the operator's tools found it in release 0.4. The provider deletes `maria`, an administrator, one of whose grants is spelt `Maria`. A restore leaves that out, and root applies the whole file of `--left-out`, and releases the cluster. Her user is still in the directory, inactive, although [the manual](../../docs/scim.md) says that inforce forgets it.
The provider later finds it for a new hire of that name, and activates it. The leaver's token then writes again.

**Cause, by reading.** `forget_vacated` in [follow.rs](../../crates/scim/src/directory/follow.rs) knows a deletion by three changes in a row: the user's `revoke_all`, the suspension of `scim/deactivated`, and her `join` to that. A second spelling puts its own `revoke_all` after the first.

**Likely fix.** In the newest edition, forget a user whom one request of root's vacates and then deactivates in that way, whatever lies between. `forget_given_up` already treats groups so. No fix has been tried.

**Test.** `known_issue_a_repeated_deletion_keeps_a_user_who_has_two_spellings`.
