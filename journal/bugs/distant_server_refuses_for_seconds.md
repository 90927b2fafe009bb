# A very distant server refuses for some seconds when its feeder freezes

State: open.

**How it showed.** A server that was 400 ms from the nodes answered again 4.2 s after its feeder froze. Promise 16 says that the failure of a minority makes no healthy server refuse.

**Cause.** The cache needed 500 ms and 4 round trips to judge its feeder, and then 4 more to shake hands with the next and to follow it. At that distance, this outlasts its lease and the grace period.
That patience is meant for overload, which the cache could not tell from distance.

**Fix.** It is mended for round trips of up to 700 ms, unless most other servers are near. A cache is *distant* if its quickest round trip to most nodes takes 100 ms, which an overload does not cause. Such a cache keeps a spare feed link open to each other node, and leaves a feeder that has been silent for 500 ms.
In virtual time, its longest lapse is now 0.15 s at 400 ms, 0.47 s at 600 ms and 0.89 s at 700 ms, all within the grace period of 1 s.

Two cases remain:

- **At 800 ms or more**, the lapse is 1.2 s or longer. Noticing the silence, fetching the write and renewing take 500 ms and 2.5 round trips, and the nodes bear a cache that is behind for only 2 s. A fixed lease must also be long enough: 1 s serves up to 400 ms, and 2 s up to 700 ms.
- **Among near servers**, a distant one holds up the write for over 750 ms, and is [suppressed](../../docs/policy.md#why-a-server-is-fenced-or-suppressed) for that. Its lapse is 1.7 s. It is late for every write in any case, so a few writes in a row suppress it with a sound feeder too.

A cache that followed a majority of the nodes at once would close the first case. We did not build that, since it sends each change 2 or 3 times over the links that are likeliest to be slow, and a server whose link cannot keep up refuses too.

**Test.** `a_distant_cache_refuses_nothing_when_its_feeder_freezes` and its neighbours in the protocol's `distance.rs`, `a_distant_cache_that_renews_directly_refuses_nothing_when_its_feeder_freezes` in `feeders.rs`, and the cache's `a_spare_link_is_dialed_again_if_it_breaks_and_then_followed_without_a_handshake`.
`known_issue_a_cache_at_800_ms_refuses_when_its_feeder_freezes` and `known_issue_a_distant_cache_among_near_ones_is_suppressed_when_its_feeder_freezes` are expected to fail.

**Cost.** A distant cache has a feed link to every node, and sends the new message `StandBy` on each spare one every 2 s. It may leave a sound feeder after a stall of 500 ms, which costs it 1 round trip.

**Review.** The new rule made a cache at over 500 ms leave a sound feeder in the middle of a long range, which TCP sends in flights that are a round trip apart. It now bears one round trip more there, and `a_distant_cache_keeps_a_feeder_whose_range_comes_in_flights_a_round_trip_apart` holds that.
The times above are for one frozen node. By reading, if 2 of 5 freeze together, one cache in 4 of those that they fed turns to the other, and loses 500 ms and a round trip more. That outlasts the grace period from about 400 ms.
Also by reading, a cache whose first replies are all slow passes for distant until it next asks directly, within 10 s. That costs it a handshake with each other node.
