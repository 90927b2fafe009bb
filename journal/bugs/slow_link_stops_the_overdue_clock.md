# A cache could lose the time by which it judges expiries

State: mended.

**How it showed.** By reading, and then in the protocol's tests. A cache whose every round trip took over 750 ms kept its last reading of the nodes' clocks for good, so its own clock's drift, or a step of theirs, added up without bound.
And on a change to a roster whose majority it had not heard, it published "never read" just before it lowered its deadline. A check between the two could allow by an overdue grant.

**Cause.** A slow reply was ignored altogether, and a clock that had never been read was published like any other.

**Fix.** A slow reply moves the last reading just far enough to agree with it. The published clock stays until a majority of the new roster has given one.

**Test.** The protocol's `a_cache_whose_every_round_trip_is_slow_still_follows_the_clocks` and `the_clock_outlasts_a_roster_whose_majority_has_not_been_heard`.

**Cost.** None is known.

**Review.** A second reader found nothing, by reading.
