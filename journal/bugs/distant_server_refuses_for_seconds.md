# A very distant server refuses for some seconds when its feeder freezes

State: mended. Most of it went with [the lease tree](../lease-tree.md), which suppresses nobody and lets a check wait for a lease that has already ended.
That left a lone server among near ones, beyond about 400 ms: its checks wait a round trip anyway, and a move adds two more. No quicker move can help at 800 ms, so such a cache now follows a majority of its relays all the time.
That sends it each change 2 or 3 times, and so applies only beyond 250 ms, and only while its lease is shorter than its round trip. The tests are `nor_does_it_refuse_when_its_relay_freezes` and `nor_when_any_second_node_freezes_too`, in the protocol's `distance.rs`. The rest of this page is from before the tree.

**How it showed.** A server that was 400 ms from the nodes answered again 4.2 s after its feeder froze. Promise 16 says that the failure of a minority makes no healthy server refuse.

**Cause.** The cache needed 500 ms and 4 round trips to judge its feeder, and then 4 more to shake hands with the next and to follow it. At that distance, this outlasts its lease and the grace period.
That patience is meant for overload, which the cache could not tell from distance. Among near servers, it was also suppressed for being late.

**Fix.** It is mended in part. A cache is *distant* if its quickest round trip to most nodes takes 100 ms, which an overload does not cause. It then tells the nodes its distance.

- It keeps a spare feed link open to each other node, and leaves a feeder that has been silent for 500 ms.
- It asks for leases as it turns to the next feeder. Where N2 would cut such a lease short, its floor rises instead, so that the cache has a lease when the write arrives, and not a round trip later.
- It never asks for less than 3 times its distance. After a reply that withheld the lease, it used to start again from 100 ms, and doubled that once in each round trip.
- [One stall no longer earns a suppression](tcp_timeouts_suppress.md).
- Its distance does not count as lateness, up to a third of the nodes' `--trusted-lease`. That flag was meant for distant servers, and did not keep them from being suppressed.

These are the longest lapses in virtual time, with only the first of those rules and with all. Checks are refused beyond the grace period of 1 s. A fixed lease must also be long enough: 1 s serves up to 400 ms, and 2 s up to 700 ms.

| round trip | its feeder freezes | a second node of 5 freezes too | its feeder freezes, among near servers | the same with `--trusted-lease 2s` |
| --- | --- | --- | --- | --- |
| 200 ms | 0.08 s, 0.08 s | 0.16 s, 0.08 s | **2.0 s**, 0.08 s | **2.0 s**, 0.08 s |
| 400 ms | 0.15 s, 0.15 s | **2.1 s**, 0.83 s | **3.1 s**, 0.23 s | **2.9 s**, 0.14 s |
| 500 ms | 0.21 s, 0.21 s | **2.7 s**, **1.7 s** | **3.6 s**, 0.99 s | **3.3 s**, 0.24 s |
| 600 ms | 0.46 s, 0.38 s | **3.6 s**, **2.1 s** | **17 s**, **17 s** | **5.5 s**, 0.44 s |
| 800 ms | **1.5 s**, 0.81 s | **5.4 s**, **2.7 s** | **17 s**, **17 s** | **7.2 s**, 0.58 s |
| 1 s | **2.8 s**, **1.1 s** | **9.8 s**, **6.4 s** | **17 s**, **17 s** | **7.0 s**, **5.7 s** |

Three cases remain:

- **Among near servers, without `--trusted-lease`**, a server at 100 ms or more is late for every write. A few writes in a row suppress it with a sound feeder too, for as long as they go on. Once it has spent its credit, its leases can be too short to reach it, which is the 17 s above, where the test ends.
  A node cannot tell distance from a server that holds its messages back. To believe it unasked would let any one server delay every write for ever, so that is left to the operator.
- **At about 1 s**, one frozen feeder is enough. **From 500 ms**, so are two frozen nodes, if the cache turns from one to the other. Each try costs 500 ms and a round trip, and the nodes bear a cache that is behind for only 2 s.

A cache that followed a majority of the nodes at once would close the last two. We did not build that, since it sends each change 2 or 3 times over the links that are likeliest to be slow, and a server whose link cannot keep up refuses too.

**Test.** Besides the two above, the three expected failures are now `a_distant_cache_among_near_ones_refuses_nothing_and_soon_delays_no_write`, `a_cache_at_1_s_refuses_nothing_when_its_relay_freezes` and `a_cache_at_500_ms_refuses_nothing_when_a_second_node_freezes_too`. The test of flights that the review names is gone, and none has replaced it.

**Cost.** A distant cache has a feed link to every node, and sends the new message `StandBy` on each spare one every 2 s. It may leave a sound feeder after a stall of 500 ms, which costs it 1 round trip.
`Health` has the new field `distance`. With `--trusted-lease`, every write waits for a distant server's round trip, and any server can claim one.

**Review.** The first rule made a cache at over 500 ms leave a sound feeder in the middle of a long range, which TCP sends in flights that are a round trip apart. It now bears one round trip more there, and `a_distant_cache_keeps_a_feeder_whose_range_comes_in_flights_a_round_trip_apart` holds that.
By reading, a cache whose first replies are all slow passes for distant until it next asks directly, within 10 s. That costs it a handshake with each other node.
A later reader checked the rising floor by reading. Its reply is two leases: the short one has N2's floor for its own length, and the long one has all that the node has applied. The node records both, so neither can hold a write for over 2 s, or be vouched past.
Without `--trusted-lease`, a false claim of distance earns only such a reply, and no leniency.
