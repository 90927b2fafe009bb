# `roster remove` counted on a node that had been drained

State: mended.

**How it showed.** An independent tester of the operator's tools drained one node of 3 and removed another. Both commands succeeded, and once both nodes were stopped, checks were refused.

**Cause.** Only [another drain](two_nodes_are_drained_at_once.md) asked whether a node had been drained.

**Fix.** Such a node is no part of the majority that a change of the roster waits for, unless that is forced.

**Test.** `no_change_relies_on_a_node_that_has_been_drained`, in the crate `node`.

**Cost.** Such a removal waits until the drained node has restarted, or for 5 minutes.
