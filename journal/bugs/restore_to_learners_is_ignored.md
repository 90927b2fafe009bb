# A server does not follow a restore to nodes that it knows only as learners

State: open.

**How it showed.** In about 1 of 70,000 seeds of the simulation, a cache never answered again. At `1607db24`, seeds 62701, 104061 and 224590 show it. The roster had moved to other nodes, and the cluster was then restored on the former ones, which the cache's state still named as learners.

**Cause.** A cache ignores a learner of another history, since [its disk may be left over from a rehearsal](disk_from_before_init.md). Here every restored node was a learner, so nothing told the cache to leave its history.

**Partial fix.** A learner that the cache has heard serve its own history, since the node last became a member, has no such disk. The cache now leaves its history when that learner shows another, as it does for a voter, and so never answers from old nodes again.

**What remains.** An agent that has left does not load from a node that it knew as a learner, even one in its `--node` list. So it refuses until an operator restarts it, although a simulated cache recovers. Loading from such a node was not tried, since a mistake there would answer from a rehearsal.

A cache that has heard none of the restored learners since it last started or loaded still ignores them all. It refuses while the old nodes are stopped, and **answers from the old history if most of them run**, whatever the new cluster has revoked. The founding wait does not help it. From what it knows, they may be a rehearsal's. Believing them once its own voters have fallen silent was rejected, since a cache that is cut off from those could then answer from a rehearsal.
A whole fix would record in the log which learners have joined. That changes the log's, the checkpoint's and the feed's formats, and has not been tried.

**Test.** `learners::a_cache_follows_a_restore_to_a_learner_that_has_served_its_history` and `learners::a_node_that_has_left_and_come_back_takes_no_cache_to_another_history` in `inforce-protocol`. `learners::known_issue_a_cache_ignores_a_restore_to_a_learner_that_it_has_never_heard` shows what remains.

**Cost.** A learner that has served a server's history, and then serves another, makes that server leave its own, as a voter does.

**Review.** A second reader restored a cluster of 3 on its one learner, with real processes, revoked a grant there, and started the old nodes again. An agent that had never heard the learner allowed the revoked grant. One that had heard it refused throughout, with the learner in its `--node` list or without, and never loaded. This page had admitted neither. The README's remedy gave right answers in all 3 cases.
The cases of [a disk from a trial or a rehearsal](disk_from_before_init.md) still pass on real processes. By reading, a learner that is believed can do no more than a voter could. A cache that applies a node's removal and its return in one range still believes that node, so a rehearsal's disk on it would make the cache refuse.
