# A restore from a rehearsal's backup understated its gap

State: mended.

**How it showed.** Independent testing of a1a4c50e rehearsed a backup, took a backup of the rehearsal, and restored that for real. The `GAP` line gave the time of the second backup, so the runbook had no revocation repeated, and a server allowed one that was lost.

**Cause.** The line went by the backup's last entry, and the state did not keep what it had been copied from. So a held cluster's backup did the same, a sealed rehearsal's archive gave no gap at all, and the command looked for the rehearsal's nodes in place of the real ones.

**Fix.** A restore notes its source's position, time and members in the state. While the copy is a rehearsal or is held, a restore from it reports that time, and looks for those nodes. Such a backup from an earlier release gets the time 1970, and a line that says why.

**Test.** `a_backup_of_a_rehearsal_or_of_a_held_cluster_has_the_gap_and_the_old_nodes_of_its_source`.

**Cost.** Snapshots have one more field. A rehearsal's backup can no longer be restored for real beside the running nodes of its source.
