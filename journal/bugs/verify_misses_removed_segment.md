# `audit verify` called a trail intact from which a segment had been removed

State: mended.

**How it showed.** A middle segment was deleted, and taken off the list in every node's snapshot. `audit verify --anchor` exited with 0.

**Cause.** Each segment was checked only against its own metadata. Removing the first segments also looked just like a trim.

**Fix.** Each segment must begin where the one before it ends. A trail that does not begin at the start must record a trim up to a time after the last entry removed. So that this time cannot be forged, the key of a segment's first record now covers the position and time of the record before it.

**Test.** `a_segment_that_is_taken_off_the_list_breaks_the_chain` and `a_removal_of_the_first_segments_does_not_pass_for_a_trim`, in `inforce-audit`.

**Cost.** The trail's hashes change. A reply of `/v1/audit/verify` has the new field `shows_trim`.

**Review.** By reading, a second reader found nothing. The command's use of `shows_trim` had no test, and now has `audit::verify_fails_if_the_trail_of_any_node_starts_late_and_no_trim_accounts_for_that`.
