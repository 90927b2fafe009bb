# A silent cache could delay a write by a little more than its fixed lease

State: mended.

**How it showed.** After a change of timing, seed 446 of the simulation's `storm` had a write wait over 1.03 s for a paused cache whose lease was 1 s.

**Cause.** The cache fell silent with a range unreported, so it was sent no more, and its last request waited up to 100 ms for its turn. A write that came meanwhile waited for that too, and then for a whole lease. The cache itself counts a fixed lease from its request.

**Fix.** While a relay keeps ranges back from a cache, it records only as much of a fixed lease as the cache will count.

**Test.** `a_cache_that_falls_silent_amid_a_range_costs_no_more_than_its_fixed_lease`, in the protocol's `waits.rs`.
