# A near cache whose first replies were slow kept a long lease for 10 s

State: mended.

**How it showed.** In about 1 of 60,000 seeds of the simulation, a cache that fell silent after seconds of calm delayed a write for longer than a near cache may. At `1607db24`, seeds 30022, 48022, 136571 and 200399 show it, with leases of 337 to 910 ms where 100 ms were due.

**Cause.** A cache measured its distance only on its direct links. If all of an incarnation's direct replies had been slow, it took itself to be distant, and asked for leases of 3 such round trips. Once its leases rode on the feed, it used a direct link only every 10 s, so it did not notice that the network had recovered.

**Fix.** An answer that comes through the feeder also limits the distance to its node, since that way is no shorter. It can only lower the distance.

**Test.** `distance::a_cache_whose_first_replies_were_slow_is_near_as_soon_as_its_feed_is_quick` in `inforce-protocol`.

**Cost.** By reading, and not shown by a test: if the way through the feeder takes under 100 ms while the direct ways to most nodes are much slower, the cache now counts as near. It then keeps no spare feed links, and may refuse for longer when that feeder freezes.

**Review.** A second reader found by reading that a relayed answer is timed from its own request, so the distance never falls below a round trip that really happened. A cache that is far from every node therefore stays distant, and the tests of distance pass unchanged. That reader added the cost above.
