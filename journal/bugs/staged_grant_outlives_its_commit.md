# A staged request stored a grant that had expired before its commit

State: mended.

**How it showed.** Independent testing of a1a4c50e sent large requests with a grant whose time passed while the pieces were logged. The grant was stored, and exports listed it until a later entry expired it. No check allowed by it, but in one record another request passed its precondition on it.

**Cause.** The plan judged expiries by its own time, while the request is dated by its commit.

**Fix.** [The commit takes back what has expired since the plan](../guards.md#expiries). A request that is only searched beside the log is applied at its own entry's time, so it never had the bug. [Preconditions](precondition_passes_on_overdue_grant.md) had a gap of their own.

**Test.** The state's `a_fact_that_expires_before_its_commit_acts_as_a_removal`, and `a_fact_that_expires_during_the_search_for_its_request_acts_as_a_removal`. The oracle's troubled histories also commit requests whose facts have expired meanwhile.
