# Late grants sent a cache to a node that it knew to be slow

State: mended.

**How it showed.** Independent testing of `a1a4c50e` found it by reading, as the return of [a mended bug](warned_cache_turns_to_slow_node.md) whose tests had been deleted. With 3 nodes, it takes one late grant from each of the other two within 2 to 4 s.

**Cause.** A cache passed over a relay that had lately failed it before it passed over a reluctant one.
A cache that woke from a stall of its own also gave up on its home before reading the grant that had come meanwhile. Seed 58 of the simulation's `storm` showed that: a flapping server kept turning to distant nodes, whose longer leases held up writes.

**Fix.** Only a relay that has not answered since it was late comes after a reluctant one. A cache that runs 20 ms later than it meant to reads once before it judges.

**Test.** `late_grants_from_the_other_nodes_send_no_cache_to_a_slow_one` and `a_cache_that_has_stalled_reads_what_has_come_before_it_gives_up_on_its_home`, in the protocol's `slow_nodes.rs`. The drill `slow_node` again counts caches without a lease, except for a new one that is still looking for its log.

**Cost.** After a stall of its own, a cache leaves a dead home 2 ms later.
