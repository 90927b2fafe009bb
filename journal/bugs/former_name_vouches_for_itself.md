# A former or mistaken name could pass for somebody's

State: mended.

**How it showed.** An independent tester of [the rule on names](name_of_nobody_is_verified.md) got `verified` while access remained, in three ways that 0.2 has too:

- A block or a removal named a group by the name that it had before the provider renamed it.
- A misspelt block followed an earlier one that had expired or been deleted.
- A tuple was deleted under a renamed user's old name, after a block of that name.

A `leave` of a renamed group's old name had the same fault.

**Cause.** The ledger remembers every name that ends, even if only denials mentioned it, and took that as proof. It discounted only a deactivated name, which a group's is not, and not for deletions.

**Fix.** Only a grant, a group or a tuple that can grant makes a name somebody's, be that in the past. The ledger also remembers which names the provider's groups have given up. The past of such a name shows nothing, whether it is a change's subject, its group or its object.

**Tests.** The ledger's `no_mistake_makes_its_name_somebodys`, and the state's `no_change_under_a_renamed_users_or_groups_old_name_is_verified` and `a_staged_rename_leaves_a_groups_old_name_nobodys`. The ledger's reference model again predicts `reached_nobody` exactly, and the oracle goes by each name's whole history.

**Cost.** A removal that is repeated after the provider has deleted its group is `unverified`, as for a deleted user.
