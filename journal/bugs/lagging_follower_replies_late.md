# A follower that lagged replied late to a write that was in force

State: mended.

**How it showed.** Under a flood of searches one follower fell behind, and lock-outs through it returned after up to 2.6 s. Promise 5 allows a small write 2 s while a majority is steady, whichever node takes it.
A follower that applied nothing for 8 s gave an `unknown` outcome to a write that had long been in force.

**Cause.** A node counts a vouch only for what it has applied itself, since it needs the history and the rosters at that position. So each reply waited for the slowest of the majority and the node that took the request.
A SCIM request with a `userName` also waited for the lock on the state.

**Fix.** Nodes tell each other in their gossip what they have found to be in force, with their origin. A write of up to 32 KiB that has waited 1.5 s takes that word, and waits 250 ms more for its receipt.
Until then it waits for its own node, so that it has a receipt whenever there is time for one. The `userName` is looked up in the copy of the directory that needs no lock.

Reads, longer requests, the breaking of the glass, and any administration but dismissals and revocations still wait for their node, whose state their replies may need. A node that hardly runs at all cannot reply in time by any rule, and counts as a failed one.

**Test.** The node's `a_follower_that_lags_replies_once_another_node_finds_the_write_in_force_and_no_sooner`, `the_renewal_of_a_certificate_waits_until_its_own_node_has_applied_it`, and `what_is_in_force_in_another_history_counts_for_nothing`.

**Cost.** Such a reply has no receipt, so a removal is reported as unverified. Each message of gossip is about 20 bytes longer.
