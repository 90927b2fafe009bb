# Servers refuse while the nodes are cut off from each other

State: open.

**How it showed.** With every link between the nodes cut, servers that use the nodes' own relays refuse, although each reaches every node. Promise 16 says that they refuse nothing when there is no leader.
At `cc27b581` they answered. [The lease tree](../lease-tree.md) brought the defect.

**Cause.** A cache holds one lease, from a relay, and a relay grants only what a majority of the nodes has granted it (T1). The relay inside a node reaches the others over the links that are cut.
A site's relays have links of their own, so their servers go on.

**Fix.** None was built. The best design that we know is for the cache to carry its home's requests. A relay that cannot reach a majority hands each round's request to one of its caches, which passes it to the other nodes over the links that it keeps to their relays, and brings the grants back.

- T1 to T11 stay as they are. A relay counts a lease from when it made the request, so a carrier can only shorten it.
- A server must not be able to forge a grant or a report, since the relay's other caches rely on them. So each message needs a MAC, under a key that the two nodes exported from their last TLS session.
- One carrier serves all of a relay's caches. A node that restarts during the cut has no key, but it grants nothing without a leader anyway (N4).

The other design is for each cache to run a relay for itself meanwhile. That needs no new message, but the nodes would work for every cache again, at the worst moment, and would have to take a server's certificate for a relay's.

**Test.** The protocol's `known_issue_other_servers_refuse_while_the_nodes_are_cut_off_from_each_other` is expected to fail. `a_sites_servers_answer_while_the_nodes_are_cut_off_from_each_other` shows the way round.
