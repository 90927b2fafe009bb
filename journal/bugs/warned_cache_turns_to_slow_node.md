# A warning could send a cache to a node that it knew to be slow

State: mended.

**How it showed.** In seeds 27975 and 194450 of the simulation, at `8ff21fac`, a cache that had just restarted followed a node that was 40 ms late. Every write then waits for that node. No answer was wrong.

**Cause.** One node had just failed the cache, and the nodes warned it that it was late with the second. It left that one for the sake of the first, which was well again. But among avoided nodes it chose the one that it had avoided for longest, which was the slow one.

**Fix.** A cache that heeds a warning forgives the node for whose sake it leaves.

**Test.** Warnings went with [the lease tree](../lease-tree.md), and so did that test. The bug came back with late grants, and the protocol's `late_grants_from_the_other_nodes_send_no_cache_to_a_slow_one` holds its second fix.

**Cost.** None.

**Review.** By reading, the node that is forgiven is well and not slow, and a cache still heeds at most one warning a second. Nothing was found.
