# Servers refuse while the nodes are cut off from each other

State: mended.

**How it showed.** With every link between the nodes cut, servers that use the nodes' own relays refuse, although each reaches every node. Promise 16 says that they refuse nothing when there is no leader.
At `cc27b581` they answered. [The lease tree](../lease-tree.md) brought the defect.

**Cause.** A cache holds one lease, from a relay, and a relay grants only what a majority of the nodes has granted it (T1). The relay inside a node reaches the others over the links that are cut.
A site's relays have links of their own, so their servers go on.

**Fix.** Rule T12. A node's relay whose majority is 60 ms late, and which is running short of leases, is *alone*. It grants partial leases that only its own node backs, and a cache adds up those of a majority.

| design | why it lost or won |
| --- | --- |
| A cache carries its home's requests to the other nodes. | This was the first plan. Each message needs a MAC, since one server must not forge a grant for the others, and so nodes need keys from an earlier session. It also fails if another node has applied more of the log, unless ranges are carried too. |
| Each cache runs a relay for itself. | The nodes would have to take a server's certificate for a relay's. |
| **Partial leases** | No new link, key or trust: a node's relay speaks for that node, on a link that the cache has already. Each relay feeds the cache, so it gets the longest log. |

A relay that is alone asks the other nodes only for empty leases. If they hear it and it does not hear them, longer ones would hold up writes.

**Test.** The protocol's `splits.rs`. In virtual time, a split makes a check wait for under 200 ms once, and not at all with a fixed lease of 500 ms. A quarter of the simulation's partitions now split the nodes, and its judge counts partial leases for itself. `verify` again demands an answer of every server in a split. The small model of relays does not have T12.

**Cost.** During a split, each node's relay serves all the caches that have no site, and not its share of them. There are no writes then.
