# With a bare majority, a slow clock that had just started could let an overdue grant allow

State: mended.

**How it showed.** It was found by reading, and has not been tried on real processes. Only a bare majority runs, and one of those nodes has just started with a clock that is behind. That [delays expiries](../../docs/limits.md#failures), so servers must refuse the checks that depend on them.
Until that node first heard another's clock, a server that had not heard the absent nodes' clocks allowed them instead. So could the node's own checks. That broke promise 15. No acknowledged change was missed.

**Cause.** A node granted leases once it had caught up with the log, whether or not any gossip had reached it. Until some did, its leases carried its own time. A server goes by the time that a majority of the roster has given, which was then the earliest.
Gossip has links of its own, so that normally lasted for a moment, and longer if only those links failed.

Two slow nodes of 5 also went back to their own time if they heard each other, and the only right one had been silent for 2 s.

**Fix.** A node grants its first lease only once it has heard as many clocks as make a majority of the roster, its own included (N4). It takes the roster's size from the log at its read index or later, and a cluster of one node waits for nobody.
Its own checks, lists and explanations, and the breaking of the glass, wait for the same moment. Gossip and vouches do not wait for leases, so nodes cannot wait for each other. A node sends a message as soon as a peer has dialed.

If a node later hears fewer clocks than that, the time in its leases runs on from when it last heard enough.

**Test.** The node's `the_first_lease_waits_for_a_majoritys_clocks_and_carries_the_right_ones_time` replaces the test that was expected to fail, and the log has `two_slow_clocks_of_five_keep_the_time_of_a_right_one_that_falls_silent`.
Both fail without the fix. So do the node's `a_nodes_own_checks_wait_for_its_first_lease` and `so_does_the_breaking_of_the_glass`, each without its own wait.

**Cost.** A node that has started grants no lease, and takes no write or check, until that gossip has reached it. That takes a dial and one message, which normally pass while it catches up. If only its gossip links fail, it stays so until they work.

**Review.** A second reader read the fix, and found no wait that depends on a lease, and no first lease without a majority's clocks. The wait is not repeated when the roster grows. No attack has been run.

**Review.** A second reader started 1 real node of 3, and 2 of 5, with clocks 120 s behind, after a grant's time and with only a bare majority running. Their gossip links to the right node were cut for 10 s, and that node was later frozen and restarted.
A new agent's checks, the nodes' explanations and the breaking of the glass were refused or denied throughout, and never allowed. Checks that did not depend on the expiry were answered as soon as the gossip flowed.
