# A server that is near only its feeder refuses for seconds when that node freezes

State: open.

**How it showed.** In the protocol's tests, a cache was 20 ms from its feeder, and its direct round trip to the other 2 nodes was 100, 400 or 700 ms. When the feeder froze, it had no lease for 1.6, 6.1 or 10.1 s, which breaks promise 16. It was not tried on real processes. No answer is wrong.

**Cause.** [The fix for slow starts](slow_start_passes_for_distance.md) brought it. That takes the way through the feeder to be no shorter than the direct one, which is untrue if the nodes are close together and only some of a server's routes are slow. The cache then counts as near, asks for short leases, and keeps no spare feed links.
With that fix off, the same lapses are under 0.14 s.

**What remains.** No fix has been tried. A quick answer through the feeder could prompt a direct request instead, so that only direct replies set the distance.

**Test.** `distance::known_issue_a_cache_that_is_near_only_its_feeder_refuses_when_that_freezes` in `inforce-protocol`.
