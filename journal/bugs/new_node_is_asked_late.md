# A server that old nodes feed can be late to hear a new node

State: open.

The window has shrunk from 10 s to about 0.5 s, but it is not closed.

**How it showed.** It was found by reading, and shown on the protocol's state machine. It has not been tried on real processes. A majority of the old nodes runs during a restore or a forced `init`, or runs again, and feeds a server.
The server has a link to a new node, which was still starting when it was asked. The new cluster can then acknowledge a revocation while the server goes on allowing. That breaks promise 2, until the server asks that node again.

**Cause.** While leases come with the feed, a cache used a direct link only once in 10 s. A node that is starting does not say which history it holds.

**Fix, in part.** A cache asks a node that last said that it was starting again after 500 ms.

**What is left.** The times are from reading the code.

- A node's 2 s of silence (N4) count from its start, so they may be over by the founding, and the new cluster can then acknowledge at once. A server allows until its next request, which follows within about 0.5 s, or about 1.3 s on the longest leases.
  If the only new node that it reaches is slower to start than the others, that time counts from when this one is ready.
- A server may have no working link to a new node yet. It dials a machine that refuses connections at least every 0.6 s, which is within a node's silence. But a dial to a silent machine and the pause after it take up to 3.6 s, and a link that died without a word is noticed only within about 12 s.
  This matters if a machine goes from silence to acknowledging for a new cluster within that time.

**What was tried.** A node that had turned away a cache whose state its history did not contain vouched for nothing until 2 s after it last turned a cache away. That closed the window on the state machine, but broke promise 5 in the simulation, since such a node held entries for over 2 s after applying them. It was undone.
Nor did it help where servers reach only a minority of the new nodes.

**Fixes left to try.** For the first seconds after a founding, every node could hold each entry for 1.5 s after applying it, which promise 5 allows. That would slow the first write after every `init`. A cache could also test the link to each node that its feeder brings no grants from.
Neither helps a server that can reach no new node, which is among [the limits](../../docs/limits.md#failures).

**Test.** In the protocol's `recoveries.rs`, `a_cache_that_old_nodes_feed_soon_asks_a_new_node` holds the fix.
`known_issue_a_new_node_vouches_before_a_cache_that_old_nodes_feed_has_asked_again` shows the first case that is left, and is expected to fail. No test shows the second.

**Cost.** A node that is starting or being repaired gets up to 2 small requests a second from each cache that other nodes feed, or 2,400 a second from 1,200 agents. That is calculated, and not measured. No format changed.

**Review.** By a second reading, the partial fix only sends more requests, one at a time on each link, and changes no rule about which leases count.
