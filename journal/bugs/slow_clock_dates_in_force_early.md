# One clock that was 4 s behind dated changes as in force before they were sent

State: mended.

**How it showed.** With one follower's clock 4 s behind, 350 entries of the audit trail had an `in_force_by` from before their requests.

**Cause.** The node that saw an entry in force dated it by its own clock, which the others outvote only beyond 5 s.

**Fix.** A node whose clock is behind the median uses the median. Since readings are delayed on their way, it adds as much as it is behind, up to 0.5 s.

**Test.** `one_clock_that_is_behind_dates_nothing_too_early`, in `inforce-log`.
The cluster test `a_leader_whose_clock_is_seconds_off_ends_no_grant_and_dates_no_change_too_early` fails if a real node dates by its own clock.

**Cost.** Such a node's times are up to 0.5 s later than they need be. With only 2 clocks, the later one counts.

**Review.** By reading, the time is never below the median, and is unchanged while no peer's clock is ahead of the node's own. No fault was found.
