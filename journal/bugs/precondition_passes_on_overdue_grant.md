# A precondition was judged by a grant whose time had passed

State: mended.

**How it showed.** A developer found it by reading, while following up [a staged grant that outlived its commit](staged_grant_outlives_its_commit.md), and showed it on the state machine. A request that required an expired grant to exist applied, if it got into the log before that grant's expiry.
That takes a few milliseconds' luck with a steady leader. After an election, a request that has waited can come before the new leader's first expiry, however old the grant is. It was not shown on real processes.

**Cause.** Checks, [questions and breaking the glass](node_answers_by_overdue_expiry.md) wait for an overdue expiry. Preconditions did not.

**Fix.** If a precondition names a grant whose time the entry's stamp has reached, the request applies nothing and is not remembered. Its node sends it again, and answers 503 after about 3 s. That holds for single entries, searched requests and commits alike.
Taking the grant to be absent would have been simpler. But an export at that position lists it, and one leader's clock ends no grant.

**Test.** The state's `no_precondition_is_judged_by_a_grant_whose_time_has_passed`.

**Cost.** Such a request waits at least 75 ms, and a staged one is staged again.
