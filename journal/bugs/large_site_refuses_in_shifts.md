# A large site refused while its relays were cut off from the nodes

State: mended.

**How it showed.** The developers knew it as the price of [the cure for a stampede](caches_stampede_the_nodes.md). Of 48 caches in virtual time, some still refused 5 s after their relays had lost the nodes, although they reached every node.

**Cause.** A cache could not tell cut relays from stalled nodes without dialing, and only 16 of a site's servers may dial at a time.

**Fix.** Each has [a link to one node](../lifelines.md) already, so none needs to dial.

**Test.** `a_site_of_any_size_refuses_nothing_when_its_relays_lose_the_nodes` and the two after it, in the protocol's `failures/sites.rs`. `large_sites_neither_stampede_the_nodes_nor_refuse_while_those_serve`, in `scale.rs`, holds both at once.

[What remains](lifeline_fails_with_the_relays.md) takes two faults.
