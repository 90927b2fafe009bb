# The code after release 0.2 could not open its disks, backups or archives

State: mended. No release had it.

**How it showed.** A reading of the golden files showed that stored types had changed in place. An independent tester of the operator's tools got "Hit the end of buffer" from a backup of 0.2.

**Cause.** That code was written while 0.2 was taken to be unreleased. It changed the shapes of a search, a commit and the snapshot's end, when a commit counts, when the directory hears of a staged request, and what a provider's request spends.
It also kept 0.2's format marks and wire versions, so 0.2 would have misread its disks and its messages.

**Fix.** Entries name a third edition, and those of the second [replay as they did](../replaying-0.2.md). Logs, snapshots and links have new marks.

**Test.** `the_disks_backup_and_archive_of_0_2_0_give_the_answers_that_it_gave`, and `recorded_histories_replay_exactly` in `inforce-state`.
