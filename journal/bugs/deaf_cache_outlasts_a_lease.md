# A cache that could send but not receive could delay a write by 1.25 leases

State: mended.

**How it showed.** The guarantees had come to except this from promise 5's one lease. It took a cache that has no peers, or over 25% of the fleet.

**Cause.** Such a cache asks once more, a quarter of a lease after the cut. The nodes cannot know that their replies are lost, so a write had to wait for that lease too.
They shortened it by as long as the cache had been behind its peers, but here there are no peers that are ahead.

**Fix.** A lease's floor can now rise (N2). If the cache lacks something that the node has applied, the low floor holds for one lease from when the cache last heard a node, or from when it fell behind if that is later. For the rest of the lease, the floor is what the node had applied when it granted.
So the write waits for one lease, and a healthy cache that gets the write meanwhile keeps its whole lease. Such a reply is two leases, which the node records and the cache counts like any others. The simulation's random policy raises floors at random times.

**Test.** The protocol's `a_cache_that_is_heard_and_hears_nothing_delays_writes_by_one_lease`, with peers and without, and `a_deaf_server_that_is_alone_at_its_relay_costs_one_lease`.
Rising floors went with [the lease tree](../lease-tree.md), and so did their mutants and the tests that the review names.

**Cost.** `LeaseReply` has the new field `floor_rises_after`. A cache that renews directly, and then neither gets the write nor renews again, lapses sooner by as long as it had heard nothing: about 70 ms of a fixed lease of 500 ms. Promise 5 demands that, since the nodes cannot tell it from a deaf one.
Renewals that ride on the feed answer a delivery at once, and lose nothing.

The lease that is meant is the last that the nodes have granted, whether or not the reply arrived. A cache that adapts asks for up to twice as much when its feed is late, so on a good network a deaf one costs 200 ms, as it always has.
The promise cannot mean the last lease that arrived, since it lets leases grow from 100 ms to 1.5 s. The reply that brings the first longer lease may be the first that is lost, and a node that cannot know this must wait that lease out.
For a while the guarantees spoke of the longest lease, and not the last, which hid [another bug](lease_outlasts_its_renewal.md).

**Review.** No stale answer was found. By reading, the reply equals two replies to one request, which the network could always deliver by repeating the request. The node records both under one lock, both floors obey N2, and the cache counts both from the same sending, at 88%.
Relays, restarts, rosters and workers see only leases and a deadline, as before. A table may now hold 33 leases in place of 32, on which nothing depends.
The reference model knew nothing of rising floors, and now does, in `so_it_does_when_floors_rise`. The simulation judges a stale answer by positions alone, and catches two more mutants, in each of which the node forgets one of the two leases.
Only a fixed lease of 500 ms had a test of the bound. `a_deaf_cache_delays_a_write_by_the_lease_that_it_was_granted_whenever_the_write_comes` has 96 cases, adaptive ones too. The guarantees said "the length that the cache last asked for", which a feeder may exceed, and are corrected.
