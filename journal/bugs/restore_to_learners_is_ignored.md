# A server does not follow a restore to nodes that it knows only as learners

State: mended by [founding records](../founding-records.md), which every node shows whatever its role. The rest of this page is from before that.

**How it showed.** In about 1 of 70,000 seeds of the simulation, a cache never answered again. At `1607db24`, seeds 62701, 104061 and 224590 show it. The roster had moved to other nodes, and the cluster was then restored on the former ones, which the cache's state still named as learners.
With real processes, a cluster of 3 was restored on its one learner, a grant was revoked there, and the old nodes were started again. An agent that had never heard the learner allowed the revoked grant. One that had heard it refused, and never loaded, even with the learner in its `--node` list.

**Cause.** A cache ignored a learner of another history, since [its disk may be left over from a rehearsal](disk_from_before_init.md). Here every restored node was a learner, so nothing told the cache to leave its history.

**Partial fix.** There are three rules.

- A learner that the cache has heard serve its own history, since the node last became a member, has no such disk. The cache leaves its history when that learner shows another, as it does for a voter.
- An agent loads from such a learner if it is in its `--node` list, which must never lead to a rehearsal.
- When any other learner shows a history that the cache's own has not replaced, the cache answers from neither, and its log names the node. That ends when the node serves the cache's history or is no longer a member. The node's silence does not end it, since a restored node can fail too.

In the same scenes, the first agent now refuses, and the second loads and answers rightly if it lists the learner.

**What remains.** A cache that has heard none of the restored learners since it last started or loaded does not follow them, and refuses until an operator restarts it with the new nodes. From what it knows, they may be a rehearsal's: the same replies come from a node that was added while it was down, and then started on a rehearsal's disk. Believing them once its own voters have fallen silent was rejected, since a cache that is cut off from those could then answer from a rehearsal.

Only the incarnation remembers such a learner. After a restart or a load, the server **answers from old nodes that run** until it hears the learner again, which takes one dial if it can reach it. It also does so once the old nodes are told to remove that learner, unless the learner is in its `--node` list. Recording the history on disk, as for a voter, was rejected, since one leftover disk would then stop every server until root had declared that history replaced.
A whole fix would record in the log which learners have joined. That changes the log's, the checkpoint's and the feed's formats, and has not been tried.

**Test.** Neither a relay nor a cache now asks whether a node is a learner, so the tests of learners are gone. The protocol's `one_starting_node_of_a_restore_or_of_another_cluster_stops_a_relay_and_its_caches` and the cache's `a_restart_forgets_no_rival_unless_every_seed_has_changed_and_no_replacement_ever` hold the rule for any node. Neither has a learner.

**Cost.** A learner that has served a server's history, and then serves another, makes that server leave its own, as a voter does.
A learner that starts on a rehearsal's or a trial's disk makes every server that reaches it refuse, with the reason `no_majority`. `roster add` turns such a node away if it runs, so it must have been added while it was down. With real processes, the server answered again within 0.2 s of `roster remove`, or of starting the node with an empty disk.
A reply does not say whether its history is held, so a held one causes the refusal too. It must, since it can acknowledge lock-outs.

**Review.** The cases of [a disk from a trial or a rehearsal](disk_from_before_init.md) still pass on real processes. By reading, a learner that is believed can do no more than a voter could. A cache that applies a node's removal and its return in one range still believes that node, so a rehearsal's disk on it would make the cache leave its history.

A second reader of the refusal looked for one in ordinary operation, on real processes, with a worker that checked throughout. Empty nodes were added to a new cluster, and after 2 restores and after 2 forced excuses. A removed node was added again with its disk from before 1 and 2 restores.
An excuse was forced beside a stopped and a running learner. An agent started from a checkpoint in which a voter was still a learner, with and without a restore in between. No learner caused a refusal, and no answer was wrong. A skip was not tried.
By reading, a node that is catching up is not believed, since it says that it is starting until it has applied its read index. The trials showed [another bug](learner_blames_the_voters.md), which this fix did not bring.
