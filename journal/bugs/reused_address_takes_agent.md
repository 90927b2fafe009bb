# One node of another cluster took a running agent away for good

State: mended.

**How it showed.** It was found by reading, and shown on the protocol's state machine. A node of a younger cluster under the same authority came by the name and the address of a retired seed, or of a member that was down. One reply from it made the cache reload. Its own cluster then counted as an earlier history, and was ignored.

**Cause.** A cache left for any later generation that a node showed, unless that node was a learner, and a reload took any later snapshot.

**Fix.** Half of an origin names the cluster. A reload takes another cluster's snapshot only once most of the nodes have offered one, as they do after `init --force`. Grants that such a cluster's feeder relays do not count. A cache whose checkpoint is in doubt follows its seed, even if the checkpoint calls that node a learner.
At first a running cache also ignored a minority of such nodes. [That gave stale answers](init_on_few_addresses_lets_old_nodes_return.md), so it now refuses until root has released its own cluster, and ignores them only then.

**Test.** [Founding records](../founding-records.md) have replaced the count of nodes. In the protocol's `one_starting_node_of_a_restore_or_of_another_cluster_stops_a_relay_and_its_caches`, such a node stops a cache. `of_two_histories_neither_is_allowed_until_one_has_replaced_the_other` keeps the cache from loading that node's state, and `a_node_with_a_rehearsal_or_with_a_history_that_was_replaced_stops_nobody` holds the way out.

**Cost.** If a cluster is founded anew on a minority of its old nodes, its agents need their data directories emptied, and their logs say so. A rehearsal names the same cluster, and a restore to new nodes looks just like one, so that stays among [the limits](../../docs/limits.md#failures).

**Review.** By reading, a minority of another cluster's nodes moves neither a running cache nor a reload, and a restore of the same cluster is followed as before. Nothing was found then. A later reader found the stale answers above.
