# Some sound offboardings and blocks are unverified

State: open.

**How it shows.** An independent tester of the verdicts got an alarm for a repeated `revoke_all`, and for one that came with a suspension, as in 0.2. Barring a nurse from her only ward raises one too, since [the rule on supplied rows](rows_keep_verified_access.md).

**Cause.** The search for nobodies does not read the former names. The search of rows follows her tuple, and overlooks the stored block that is subtracted from it.

**Fix.** None has been tried.

**Test.** The ledger's `known_issue_a_repeated_offboarding_is_unverified` and `known_issue_a_block_that_holds_on_every_row_is_unverified`.
