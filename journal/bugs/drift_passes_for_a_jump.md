# For a moment, a clock that drifted 5 s from the only other passed for one that had jumped

State: mended.

**How it showed.** One node of 3 was dead, and the follower's clock drifted behind. As the gap passed 5 s, 3 entries of the audit trail were dated as in force 4.99 s before they were sent. By reading, leases carried the earlier time for as long.

**Cause.** Whether [two clocks had parted by a jump](drifting_clock_of_two.md) was judged only when a reading came. Until the next one, the last undisputed time decided between them.

**Fix.** That is judged whenever the time is asked for.

**Test.** `nor_one_whose_error_passes_the_limit_between_two_readings`, in `inforce-log`.

**Review.** By reading, both `agreed` and `latest` ask whether the clocks have jumped at the time of the call. A gap that has just drifted past 5 s is no jump, so grants end by the earlier time, and leases carry the later. Nothing was found.
