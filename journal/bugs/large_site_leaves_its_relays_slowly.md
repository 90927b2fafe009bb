# A large site is slow to leave relays that have lost the nodes

**State: open.** The tests are `known_issue_a_large_site_is_slow_to_leave_relays_that_have_lost_the_nodes` and `known_issue_a_large_site_is_slow_to_replace_its_links_to_a_dead_node`. They have the scenes and bounds that [two tests had before the new loop](changed-tests/new-loop-and-storage.md#loosened).

**How it shows.** In virtual time, 48 servers at 2 ms from the nodes lapse for 398 ms, against a bound of 124. With 100 servers at 20 ms and a node that died 9 s earlier, they lapse for 383 ms, against 160. Checks wait that long. Other tests hold both scenes to the grace period, so none is refused unless it may not wait.

**Cause.** To a cache, relays that have lost the nodes look like nodes that are slow. A large site therefore [gives the nodes time](../the-pace-of-a-cache.md#slow-nodes-or-relays-that-have-lost-them), and asks its idle links only every 20 s.

**Why it is not mended.** Within 120 ms, a cache can tell the two apart only by asking a node. If all do, they overload nodes that are merely slow, which `a_large_site_stays_put_and_spares_the_nodes_while_those_keep_stalling` forbids. A few caches could ask for the whole site, and the relays could pass the answer on. That takes new messages.
