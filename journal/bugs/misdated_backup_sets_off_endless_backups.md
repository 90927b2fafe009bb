# A backup from the future made the archiver take a new one every 10 s

State: mended.

**How it showed.** An independent tester of the operator's tools dated one backup ahead, and pruned the archive's old files. The archiver then reported damage and took a full backup in every round.

**Cause.** It checks the archive from the newest backup, by its date. It passed over one that it had superseded only if that file was bad, and not if the archive no longer continued it.

**Fix.** A bridging backup supersedes the one that was checked, whichever check failed.

**Test.** The cluster's `a_backup_from_the_future_that_the_archive_does_not_continue_costs_only_one_more`.
