# A release that was practised on a rehearsal cleared the doubts of a real restore

State: mended.

**How it showed.** An independent tester of the known leads accepted the doubts of a rehearsal, took its backup, and restored that for real. A plain `release` passed, and a suspended person was in.

**Cause.** The release read the audit trail back to the hold's first restore, or to any release that came first. The only release that can come first is a rehearsal's.

**Fix.** It reads on past that.

**Test.** `a_release_that_was_practised_on_a_rehearsal_accepts_nothing_for_a_real_restore`.
