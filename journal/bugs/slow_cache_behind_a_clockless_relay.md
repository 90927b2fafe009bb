# Behind a distant relay without a clock, a slow cache delayed every write

State: mended.

**How it showed.** Independent testing of `a1a4c50e` found that the drill `slow_cache` excused this case. In virtual time, one cache that takes 300 ms over each range made writes wait up to 895 ms, at 150 ms from the nodes.

**Cause.** The lag that a relay tolerates grew with its round trip to the nodes, which neither ranges nor reports take.
With only that mended, the slow cache's own checks waited for the whole grace period. Flow control kept back the ranges that its leases demanded, for up to 250 ms.

**Fix.** The tolerated lag goes by the relay's round alone. An answer that cannot wait always brings the ranges that its floor demands.

**Test.** `a_slow_cache_delays_no_write_behind_a_distant_relay_that_trusts_no_clock`, in the protocol's `distance.rs`. The drill excuses nothing any more.

**Cost.** Such a cache's own checks now wait, as behind any other relay.
