# A server that old nodes fed was late to hear a new node

State: mended.

**How it showed.** It was found by reading, and then shown on real processes. A majority of the old nodes runs during a restore or a forced `init`, or runs again, and feeds a server that can also reach a new node.
The new cluster acknowledged a revocation while the server went on allowing, which broke promise 2. That lasted for 0.2 to 0.3 s if the new node's predecessor had been killed, for 1.9 s if the new node was slow to start, and for up to 4.3 s if the old machine had vanished without a word.

**Cause.** While leases come with the feed, a cache used a direct link only once in 10 s, and noticed a dead one 2 s later. A node that is starting does not say which history it holds.
And nothing made a new cluster wait for the caches: a node's 2 s of silence (N4) count from its start, and may be over by the founding.

**Fix.** [Rule H4](../../docs/rules-histories.md) has two halves, and the compiler checks the relation between their constants.

- A cache asks a node that is starting every 500 ms, and one that has been silent by both ways after 1 s. If no reply comes in 2 s it dials afresh, even while it backs off. So it hears a new node that it can reach within 8 s.
- A node of a new cluster lets no request into the log until it, and every voter that it hears, has served for 10 s. A cluster counts as new while it is held, or while its audit trail is empty. Both are replicated, so neither a restart nor a new leader ends the wait.

The wait comes before the log, so promise 5 is untouched. An earlier attempt prolonged a node's silence instead, and was undone because it held entries for over 2 s after applying them.
A plain `init` waits too, since its 4 s of listening are less than those 8 s. `inforce up` runs every node of its authority, and skips the wait with a hidden flag of `inforce node`, as most tests do.

**What remains** is among [the limits](../../docs/limits.md#failures). A server that is down or cut off from every new node during the wait cannot be told, and may follow old nodes until it hears a new one.

**Test.** The cluster test `a_new_cluster_acknowledges_nothing_until_a_server_that_old_nodes_feed_has_heard_its_restore`, and its like for a forced `init`. The node's `the_founding_wait_does_not_run_while_a_new_node_is_still_starting` covers a slow node.
In the protocol's `histories.rs`, `a_relay_that_old_nodes_feed_redials_a_silent_node_in_time_for_a_new_cluster` and `a_cache_that_its_home_serves_well_redials_a_silent_relay_in_that_time_too` hold the servers' half.
On real processes, with 3 old nodes, 14 of 16 scenes gave stale answers before the fix, and none after it. In each, the last answer from the old history came over 9 s before the first acknowledgement.

**Cost.** A restore and an `init` take 10 s longer. A voter that runs but cannot finish starting holds the wait up until it is stopped. A node that restarts refuses requests for 10 s if its cluster is held, or has never taken one.
A node that is starting gets up to 2 small requests a second from each cache that others feed, or 2,400 a second from 1,200 agents. One that the feeder cannot hear gets half as many, and a dead one is dialed as before. That is calculated, and not measured.
A node's health has one more field. Nothing on a disk has changed.

**Review of the requests to a starting node.** Before the founding wait existed, a second reader kept an empty node at a voter's address for 40 s, beside 4 real agents. None of 13,380 checks was refused, and none of 1,474 writes took over 50 ms.
After a forced `init` on that node, every agent stopped allowing within 0.3 s.

**Review.** A second reader found that a plain `init` was spared the wait, although a server may need longer to reach a new node than that command listens. The exception is gone, and `a_new_cluster_does_not_replace_one_that_is_founded_just_after_it` holds that too.
[Two foundings that replaced each other](two_foundings_replace_each_other.md) are mended as well. By reading, every request passes the wait, and a trimmed trail still counts as one with records.
The entries that a node proposes by itself make no record in a cluster without grants, and do not end a hold. An empty node refuses only its own requests, as it did before. No test shows the redialing while a cache backs off.
