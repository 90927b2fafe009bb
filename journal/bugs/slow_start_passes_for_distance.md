# A near cache whose first replies were slow kept a long lease for 10 s

State: mended.

**How it showed.** In about 1 of 60,000 seeds of the simulation, a cache that fell silent after seconds of calm delayed a write for longer than a near cache may. At `1607db24`, seeds 30022, 48022, 136571 and 200399 show it, with leases of 337 to 910 ms where 100 ms were due.

**Cause.** A cache measured its distance only on its direct links. If all of an incarnation's direct replies had been slow, it took itself to be distant, and asked for leases of 3 such round trips. Once its leases rode on the feed, it used a direct link only every 10 s, so it did not notice that the network had recovered.

**Fix.** An answer that comes through the feeder also limits the distance to its node, since that way is seldom shorter. It can only lower the distance.

**Test.** `distance::a_cache_whose_first_replies_were_slow_is_near_as_soon_as_its_feed_is_quick` in `inforce-protocol`.

**Cost.** Where the way through the feeder is the shorter one, it brought [a new bug](near_feeder_hides_distance.md), which is open.

**Review.** A second reader found by reading that a relayed answer is timed from its own request, so a cache that is far from every node stays distant. The tests of distance pass unchanged. A trial with one near node and two far ones showed the new bug.
