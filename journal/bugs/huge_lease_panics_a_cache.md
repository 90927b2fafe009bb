# A grant of a huge length made a cache panic

State: mended.

**How it showed.** `a_cache_survives_damaged_grants_and_ranges` failed on a new seed, with an overflow of a duration.

**Cause.** The choice of a home took a grant's length as it came, and doubled it.

**Fix.** It counts no lease as longer than the longest that the rules allow.

**Test.** The same, which now replays that seed.

**Cost.** None.
