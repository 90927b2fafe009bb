# After a forced `init` on a minority of the old addresses, servers followed old nodes that returned

State: mended.

**How it showed.** 2 nodes of 3 stalled. The third was emptied, and `init --force` made a cluster of it and 2 new nodes. That cluster acknowledged a revocation, and the server heard its one node.
When the 2 old nodes ran again, the server allowed in 113 checks of 113. That broke promise 2.
The simulation found another effect. If most of a cache's roster had been retired since such a founding, the cache ignored the new nodes for ever, and refused.

**Cause.** [An earlier fix](reused_address_takes_agent.md) made a cache ignore another cluster until that answered for most of its roster, because one node might merely have come by an address.

**Fix.** A server cannot tell those two cases apart, so it refuses in both. It leaves its history as soon as a node of another cluster answers, unless that node is a learner, and remembers that cluster like any other history (H1).
It still loads that cluster's state only once most of its roster, or of the nodes that it knows, offer it. So a reused address gives no wrong answer, and takes no server away for good.

**Test.** The protocol's `one_starting_node_of_a_restore_or_of_another_cluster_stops_a_relay_and_its_caches` and `of_two_histories_neither_is_allowed_until_one_has_replaced_the_other`. On real processes the server allowed in no check after the fix. The review's tests of learners and of replaced histories gave way to `a_node_with_a_rehearsal_or_with_a_history_that_was_replaced_stops_nobody`.

**Cost.** If a node of another cluster, under the same authority, comes by the name and the address of a node that is down or retired, the servers that dial it refuse.
That lasts [until root releases their own cluster](../../docs/nodes.md#when-servers-know-of-two-histories), and they ignore the node from then on. They used to go on answering.

**Review.** By reading, ordinary operation meets no such refusal. A node that is fresh, wiped or being repaired says only that it is starting, and sends no snapshot, until it has caught up with a leader. A node that is being added is a learner, and one that has a new address keeps its history.
It takes a node of another cluster that has a majority of its own, such as a voter that is started on the disk of a trial with 1 node. That one node then makes servers refuse until root acts, which falls short of promise 16. A server cannot tell it from the case above, so promise 2 goes first. The server still never loads that node's state.
A third reader looked for a part of that refusal that could be avoided, and found none. It does not help to know that the other cluster's `init` was not forced, since a plain one succeeds too while the servers are cut off. Nor does it help that the old nodes have run all along, since the operator may have been cut off from them.
A trial's earlier date proves nothing, as [a misdated founding](misdated_history_lets_old_nodes_return.md) shows. The stray node cannot tell either, since the old nodes may be its `--peer`s in both cases.
The cases that can be told apart already cause no refusal. `an_impostor_at_a_nodes_address_is_found_out` holds that for another authority or name, `a_learner_takes_no_cache_to_another_history` for a learner, and `a_cache_learns_from_the_log_which_histories_its_own_has_replaced` for a history that was replaced.
