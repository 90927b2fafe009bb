# A follower that lagged missed a new leader's word that a write was in force

State: mended.

**How it showed.** It was found by reading, and shown in a unit test. A follower that lags [takes the leader's word](excused_node_puts_writes_in_force.md) that a small write is in force.
If it heard a new leader's word before it knew who led, and the cluster was idle, the reply waited until the follower had caught up, or ended as `unknown` after 8 s. Promise 5 allows 2 s. No answer was wrong.

**Cause.** The wait looked at who leads only when some node's word changed. Gossip and Raft have links of their own, so either news can come first.

**Fix.** It also looks every 50 ms.

**Test.** `a_leaders_word_counts_although_it_came_before_the_node_knew_who_leads` in `inforce-node`.

**Review.** By reading, the condition for a reply is unchanged, and is only looked at more often, so no reply can come early. The test runs on paused time.
