# A learner with a disk from before a restore blamed the voters' disks

State: mended.

**How it showed.** With real processes, a node was removed and stopped, and the cluster was restored. The node was added again while it was down, and then started on its old disk.
It did not join, which [rule D8](../../docs/rules-disks.md) intends. But its own log and status reported an outage, blamed the disks of all 3 voters, and advised a restore or `excuse --force`. The cluster was healthy, and its server answered every check.
That `excuse`, with a `--peer` for each node, was refused and changed nothing. The node joined once its data directory had been emptied. An operator who restored a backup instead would lose the changes made since, for no reason.

**Cause.** A node blamed its own disk beside a leader of another history only if that history named it as a voter (`Round::is_rival`).

**Fix.** It also does so if most of its own voters hold that leader's history. This changes only what a node that waits says, and not whether it waits.
With real processes, the node now says to move its data directory away. Its status still begins with an outage, since it cannot see any node serve its own history, and says to look at another node's status first.

**Test.** `repair::tests::witnesses::a_learner_with_a_disk_from_before_a_restore_blames_its_own_disk` in `inforce-log`, which was an expected failure before the fix.

**Cost.** There is none.
