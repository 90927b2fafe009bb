# A near cache whose first replies were slow kept a long lease for 10 s

State: mended.

**How it showed.** In about 1 of 60,000 seeds of the simulation, a cache that fell silent after seconds of calm delayed a write for longer than a near cache may. At `1607db24`, seeds 30022, 48022, 136571 and 200399 show it, with leases of 337 to 910 ms where 100 ms were due.

**Cause.** A cache measured its distance only on its direct links. If all of an incarnation's direct replies had been slow, it took itself to be distant, and asked for leases of 3 such round trips. Once its leases rode on the feed, it used a direct link only every 10 s, so it did not notice that the network had recovered.

**Fix.** If a node counts as distant, and its answer comes through the feeder in less than that distance, the cache asks it directly, at most once a second. That reply measures the distance again.

**Test.** The protocol's `a_cache_whose_first_replies_were_slow_soon_has_a_near_ones_lease`. Under [the lease tree](../lease-tree.md), renewals measure the distance too. The test fails if a cache goes by its slowest round trip of the last 10 s.

**Cost.** The first fix let the relayed answer lower the distance itself, which brought [another bug](near_feeder_hides_distance.md). That is mended, and its page has the cost of the present rule.

**Review.** A second reader of the first fix found by reading that a relayed answer is timed from its own request, so a cache that is far from every node stays distant. The tests of distance pass unchanged. A trial with one near node and two far ones showed the new bug.
