# Deleting one of two rows undid an offboarding

State: mended.

**How it showed.** An independent tester of the feed offboarded Ana, who had two shifts on one ward, and deleted one of them. She got in again. Release 0.4 did not have this bug.

**Cause.** [The fix for a swallowed row](offboarding_swallows_a_new_row.md) at first wrote every tuple that a row had come or gone for.

**Fix.** A tuple that the rows give as before is written only if a new row gives it. [One whose expiry changes](earlier_expiry_undoes_an_offboarding.md) is still written.

**Test.** `the_deletion_of_one_row_of_two_does_not_undo_an_offboarding`.
