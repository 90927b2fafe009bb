# A server that old nodes feed can answer from the old history for 10 s after a new node is ready

State: open.

**How it showed.** It was found by reading, and shown on the protocol's state machine. It has not been tried on real processes. A majority of the old nodes runs during a restore or a forced `init`, or runs again, and feeds a server.
The server has a link to a new node, which was still starting when it was asked. The new cluster can then acknowledge a revocation while the server goes on allowing. That breaks promise 2, until the server asks that node again, up to 10 s later.

**Cause.** While leases come with the feed, a cache uses a direct link only once in 10 s. A node that is starting does not say which history it holds.

**Fixes left to try.** None has been tried.

- A cache could ask, in every period, each node that last said that it was starting, or that its feeder brings no grants from. A node that is being repaired would then get those requests from every server.
- A node could close the links on which it has turned a cache away, once it grants. Each cache would then dial it again, and ask at once.

Either must reach the server before the new cluster acknowledges anything. Neither helps a server that can reach no new node, which is among [the limits](../../docs/limits.md#failures).

**Test.** `known_issue_a_cache_that_old_nodes_feed_is_late_to_ask_a_new_node`, in the protocol's `recoveries.rs`, is expected to fail.
