# A release read a segment of the trail once for each request of the hold

State: mended.

**How it showed.** An independent tester of the operator's tools repeated some thousands of revocations during a hold, which filled a segment. `release` then ran out of time, while every server refused.

**Cause.** [Its review](undo_overrides_lockouts_of_the_hold.md) asked for one entry at a time, so as not to read past the restore, where segments may be missing.

**Fix.** It asks for whole pages, and halves the page whenever a search fails. Only a failure for one entry refuses the release.

**Test.** `a_long_hold_takes_few_searches_and_needs_nothing_from_before_its_restore`, in the crate `node`.

**Cost.** It may read up to one page from before the restore.
