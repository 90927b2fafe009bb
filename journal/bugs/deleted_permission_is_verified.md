# Deleting a permission that the model only subtracts is verified

State: open.

**How it shows.** Our own review of the verdicts found that such a deletion is `verified`, although somebody gets in by it.

**Fix.** None has been tried.

**Test.** The ledger's `known_issue_deleting_a_permission_that_the_model_only_subtracts_is_verified`.
