# A step of one node's hardware clock passes for a revert

State: open.

**How it showed.** [A search among the clocks](../runs/clocks-and-foundings.md#what-is-left) found it, and independent testing of a1a4c50e listed it. If a guest's RTC or its host's clock is set forward by over 1 or 2 s, its node starts again as after a reboot (D11). While another node of 3 is dead, servers then refuse until an operator acts. Nothing is lost, and no answer is stale.

**Cause.** The node acts on the leap at once, and does not ask its peers whether time has passed.

**What no design can mend.** If every running node's clock is stepped at once, they see just what they would after a revert of them all to one snapshot. The dead node may then have the only copy of a revocation, so they must wait.

**What could be mended.** A step at one node can be told: a majority answers on the old links, its clocks show no pause, and none of it has seen a leap of its own.
This has not been built. Peers would have to read their devices when they are asked, and say what they saw. A node that really was paused would also run on while it waits for them, although D7 counts on its stopping within 50 ms.

**Test.** `known_issue_a_step_of_one_clock_restarts_no_node_whose_peers_see_no_pause`, in the crate `node`.
