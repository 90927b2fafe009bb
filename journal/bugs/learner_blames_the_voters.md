# A learner with a disk from before a restore blames the voters' disks

State: open.

**How it showed.** With real processes, a node was removed and stopped, and the cluster was restored. The node was added again while it was down, and then started on its old disk.
It did not join, which [rule D8](../../docs/rules.md#disks-that-come-back-empty-or-old-logrepair) intends. But its own log and status reported an outage, blamed the disks of all 3 voters, and advised a restore or `excuse --force`. The cluster was healthy, and its server answered every check.
That `excuse`, with a `--peer` for each node, was refused and changed nothing. The node joined once its data directory had been emptied. An operator who restored a backup instead would lose the changes made since, for no reason.

**Cause.** A node blames its own disk beside a leader of another history only if that history names it as a voter (`Round::is_rival`).

**Why it is open.** It was found just before the release, and no fix has been tried. The same function decides for which nodes a repair waits, so it was left alone.

**Test.** `repair::tests::witnesses::known_issue_a_learner_with_a_disk_from_before_a_restore_blames_the_voters` in `inforce-log`.
