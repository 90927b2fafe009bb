# A server that starts beside relays that cannot serve does not turn to the nodes

State: mended.

**How it showed.** Independent testing of `a1a4c50e` restarted an agent while its site's relays ran, but were cut off from the nodes. At `3a806dc3` its workers still had no answer for 5.3 s, and 28 checks were refused.
An independent tester of the operator's tools found a longer case at `aab1c9f3`. If the relays have restarted too, and so have no state, a server that must load waits for them.

**Cause.** A new cache has no deadline yet, which `Homes::best` took for a long outage. It then barred each node for 3 s, to spare the site's line. In a large site it also had to await its turn to dial.
In the second case the loader spared the nodes for up to 60 s, as long as a relay took its link.

**Fix.** An outage counts from the cache's latest deadline, or else from its start. A new cache dials [one node](../lifelines.md) after 250 ms, whatever its relays say. The first scene now refuses nothing, and its longest check takes 2.1 s, as beside dead relays.
A relay that has no state and reaches no node tells a loader so. It then counts as absent, and the loader turns to the nodes after 2 s.

**Test.** `a_new_cache_turns_to_the_nodes_at_once_if_its_relays_are_cut_off`, in the protocol's `failures/sites.rs`, and the cluster's `a_server_loads_from_the_nodes_if_its_relays_have_no_state_and_reach_none`.
As an expected failure, the second did not always fail. A killed agent's fixed lease could still give the answer that it waited for.

**Cost.** If a whole site is cut off while its relays have no state, servers that must load keep trying the nodes. When the line returns, some may load over it before a relay has a link.
