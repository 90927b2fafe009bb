# A change can be verified while a pinned model allows by another way

State: open.

**How it shows.** An independent tester of [the rule on pinned models](pinned_model_keeps_verified_access.md) got `verified` while a pinned check allowed, as in 0.2. Somebody left a ward of 3 or more charts, or of supplied rows. Or the older model subtracted a block through another link, or had the permission under another name.

**Cause.** Older models are asked only the checks that the newest made, and a relation that one lacks counts as a denial.

**Fix.** None has been tried.

**Test.** The ledger's `known_issue_a_block_is_verified_if_the_older_model_has_another_permission`, for the last.
