# A leader whose clock was under 5 s ahead ended grants that much early

State: mended.

**How it showed.** With the leader's clock 4 s ahead and both followers' right, a grant was revoked 4 s before its time. The promises have assumed from the start that this does not happen, but one wrong clock should end no grant.

**Cause.** An expiry went by the leader's stamp, and the others outvote that only beyond 5 s.

**Fix.** An expiry carries the median of the clocks, and revokes only what is due both by that and by the stamp. The stamps are as before, since a median is early by the readings' delay, and would date requests before they were sent.

Three cases remained, and were [mended later](skew_of_two_ends_grants_early.md).

**Test.** `a_clock_that_is_ahead_by_too_little_to_be_outvoted_ends_no_grant` in `inforce-log`, and `a_leaders_clock_ends_no_grant_before_the_time_that_was_witnessed` in `inforce-node`.
The cluster test `a_leader_whose_clock_is_seconds_off_ends_no_grant_and_dates_no_change_too_early` fails if a real leader expires by its own clock.

**Cost.** An expiry is later by one way of the quickest link between nodes, or of the second quickest with 5 nodes. The log's entries changed.

**Review.** By reading, the time is in the entry, so every node ends the same grants, and it can only make an expiry later. Servers still refuse by the latest time, so none allows a grant meanwhile. Nothing was found.
