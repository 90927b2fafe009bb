# A failover that loses no mapped commit can still need an operator

State: open.

**How it showed.** An independent tester of the feed restarted the feed while the standby lagged by a commit to another table, and then promoted the standby. A grant that was made before the feed reconnected was held back, and waits failed until an acceptance.

**Cause.** Each run moves the mark to the end of the log when it starts, even if nothing differs.

**Fix.** None yet. Leaving the mark alone when nothing differs looks enough, but is unsafe. A grant and its revocation may both have passed where the run's stream does not show them: in migrations, or before the slot's position. A wait confirms the revocation, and a standby that has only the grant would still reach the mark. A sound fix needs the catalog's state in the mark, and a slot that never passes a commit which is not yet in force. This is by reasoning, and neither was built.

**Test.** `known_issue_a_standby_that_lags_behind_the_feeds_start_needs_an_operator`.
