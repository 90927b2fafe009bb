# A follower that lagged replied late to a write that was in force

State: mended.

**How it showed.** Under a flood of searches one follower fell behind, and lock-outs through it returned after up to 2.6 s. Promise 5 allows a small write 2 s while a majority is steady, whichever node takes it.
A follower that applied nothing for 8 s gave an `unknown` outcome to a write that had long been in force.

**Cause.** A node counts a vouch only for what it has applied itself, since it needs the history and the rosters at that position. So each reply waited for the slowest of the majority and the node that took the request.
A SCIM request with a `userName` also waited for the lock on the state.

**Fix.** Nodes tell each other in their gossip what they have found to be in force, with their origin. A write of up to 32 KiB that has waited 1.5 s takes the leader's word, and waits 250 ms more for its receipt.
Until then it waits for its own node, so that it has a receipt whenever there is time for one. The `userName` is looked up in the copy of the directory that needs no lock.

Reads, longer requests, the breaking of the glass, and any administration but dismissals and revocations still wait for their node, whose state their replies may need. A node that hardly runs at all cannot reply in time by any rule, and counts as a failed one.

**Test.** The node's `a_follower_that_lags_replies_once_another_node_finds_the_write_in_force_and_no_sooner`, `the_renewal_of_a_certificate_waits_until_its_own_node_has_applied_it`, and `what_is_in_force_in_another_history_counts_for_nothing`.

**Cost.** Such a reply has no receipt, so a removal is reported as unverified. Each message of gossip is about 20 bytes longer.

**Review.** A second reader stopped the applying thread of a real follower, and sent it revocations, offboardings and deactivations while a server with a lease of 2 s was frozen, or the third node was frozen or restarting.
No server allowed after any of the 12 replies. A repeat returned the same token, no reply without a receipt said `verified`, and exports, audit searches, the list of administrators and SCIM's reads on that node waited until it had caught up. Held clusters and `at_least` were checked only by reading.
The first form of the fix took any node's word, and so [could acknowledge too early](excused_node_puts_writes_in_force.md).
