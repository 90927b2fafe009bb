# A server can go on refusing after a restore to nodes that it knows as learners

State: open.

**How it showed.** In about 1 of 70,000 seeds of the simulation, a cache never answered again. At `1607db24`, seeds 62701, 104061 and 224590 show it. The roster had moved to other nodes, and the cluster was then restored on the former ones, which the cache's state still named as learners.

**Cause.** A cache ignores a learner of another history, since [its disk may be left over from a rehearsal](disk_from_before_init.md). Here every restored node was a learner, so nothing told the cache to leave its history.

**Fix.** A learner that the cache has heard serve its own history, since the node last became a member, has no such disk. It is now believed as a voter is. The agent then loads from its `--node` list or its last roster, as before.

**What remains.** A cache that has heard none of the restored learners since it last started or loaded still ignores them all, and refuses. From what it knows, they may be a rehearsal's. Believing them once its own voters have fallen silent was rejected, since a cache that is cut off from those could then answer from a rehearsal.
A whole fix would record in the log which learners have joined. That changes the log's, the checkpoint's and the feed's formats, and has not been tried.

**Test.** `learners::a_cache_follows_a_restore_to_a_learner_that_has_served_its_history` and `learners::a_node_that_has_left_and_come_back_takes_no_cache_to_another_history` in `inforce-protocol`. `learners::known_issue_a_cache_ignores_a_restore_to_a_learner_that_it_has_never_heard` shows what remains.

**Cost.** A learner that has served a server's history, and then serves another, makes that server leave its own, as a voter does.
