# A server that was near only its feeder refused for seconds when that node froze

State: mended.

**How it showed.** In the protocol's tests, a cache was 20 ms from its feeder, and its direct round trip to the other 2 nodes was 100, 400 or 700 ms. When the feeder froze, it had no lease for 1.6, 6.1 or 10.1 s, which breaks promise 16. It was not tried on real processes. No answer was wrong.

**Cause.** [The first fix for slow starts](slow_start_passes_for_distance.md) brought it. That took the way through the feeder to be no shorter than the direct one, which is untrue if the nodes are close together and only some of a server's routes are slow. The cache then counted as near, asked for short leases, and kept no spare feed links.

**Fix.** Only direct replies set the distance. If a node is 100 ms or more away, and its answer comes sooner than that distance through the feeder, the cache asks it directly, unless it has within the last second. The same lapses are now under 0.14 s.
A cache whose network has recovered is near again within about 1 s, and its longest lease has ended 1.5 s after that. The simulation requires a short lease no sooner than 4 s after its last fault has ended.

**Test.** Under [the lease tree](../lease-tree.md) a cache measures each relay by that relay's own replies, so the cause is gone, and so is the extra request.
The protocol's `a_cache_that_is_near_only_its_home_refuses_nothing_when_that_freezes` keeps the scene. It has not been seen to fail.

**Cost.** A cache that really is in that position sends each far node a direct request every second, instead of every 10 s. A cache whose quickest direct round trips are under 100 ms sends no more than before, even in an overload.

**Review.** By reading, the extra request needs a link with none outstanding and a second since the last, so it cannot pile up, and it does not pass for a rescue while the feed brings the leases. It is sent only while an answer beats a distance of 100 ms or more, and one quick direct reply ends it.
So 9,600 caches that all started during an overload would send each node at most 9,600 more requests a second. That was not measured.
