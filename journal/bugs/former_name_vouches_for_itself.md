# A former or mistaken name can still pass for somebody's

State: open.

**How it shows.** An independent tester of [the rule on names](name_of_nobody_is_verified.md) got `verified` while access remained, in three ways that 0.2 has too:

- A block or a removal names a group by the name that it had before the provider renamed it.
- A misspelt block follows an earlier one that has expired or been deleted.
- A tuple is deleted under a renamed user's old name, after a block of that name.

**Cause.** The ledger remembers every name that ends, even if only denials mentioned it, and takes that as proof. It discounts only a deactivated name, which a group's is not, and not for deletions.

**Fix.** None has been tried.

**Test.** The ledger's `known_issue_a_misspelt_block_is_verified_once_it_has_been_deleted`, for the second.
