# `roster replace` of a cluster's only node never finished

State: mended.

**How it showed.** In a cluster of 1, the command added the new node as a learner, and then got no further. It ended with "no node answered in time", although both ran.

**Cause.** A leader that leaves hands over first, and only a voter can take over. There was no other.

**Fix.** The request is refused at once, before anything changes. The message gives the ways that work: add 2 nodes and then remove the old one, or restore a backup on the new node.

**Test.** `the_only_node_is_not_replaced_but_may_be_joined_and_a_learner_may_leave_it` in `crates/node`, and the cluster test `roster::replacing_the_only_node_is_refused_at_once_with_a_way_that_works`.

**Review.** A second reader found nothing, by reading. The refusal comes before the first step, and only if the node to remove is the whole roster, so a learner can still be added or given up, and the only node can still move to another address.
