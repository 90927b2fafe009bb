# Some sound offboardings and blocks were unverified

State: mended.

**How it showed.** An independent tester of the verdicts got an alarm for a repeated `revoke_all`, and for one that came with a suspension, as in 0.2. Barring a nurse from her only ward raised one too, since [the rule on supplied rows](rows_keep_verified_access.md). Our own runs got one for offboarding a user with many thousands of tuples.
The stricter oracle then found one for repeating a removal that had come just after a staged request's commit.

**Cause.** The search for nobodies did not read the former names. The search of rows followed her tuple, and overlooked the stored block that is subtracted from it. Each tuple of an offboarded user was checked, within a burst's small budget. A staged fact was not remembered if it went before the sweep reached it.

**Fix.** Offboardings and suspensions go by what a name has held. The search of rows stops at a relation that a stored block denies, if no row bears on it. A user who is left with nothing needs no check for each tuple, since only a wildcard or a row could let her in, and both have their own search.

**Tests.** The ledger's `an_offboarding_can_be_repeated_and_can_come_with_a_suspension`, `a_block_on_a_ward_is_verified_once_no_row_can_let_her_in` and `offboarding_a_user_with_many_tuples_is_verified`. The state's `a_removal_just_after_a_commit_can_be_repeated`.

**Review.** An independent tester of the fix still got the alarm for a name with `/` or `:`, since it had left out every typed name. It now leaves out only groups. The test is `an_offboarding_with_a_suspension_reaches_one_person_however_the_name_is_spelt`.
