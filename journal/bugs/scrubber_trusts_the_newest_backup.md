# The archiver went on from a newest backup that no restore could use

State: mended.

**How it showed.** An independent tester of the archive left it as a lead, and reading confirmed it. The archiver read each backup once, and only logged an error if that failed. If the newest was a retired cluster's or a rehearsal's, it checked the archive from that one's position, which could mean not at all.

**Cause.** It took from a backup only its position.

**Fix.** Each round rereads the newest backup past the page cache, and compares its term with those of the archive's entries. A bad or foreign one raises the alert, and is followed by a new one. One that is ahead of the archive is judged once the archive has caught up.

**Test.** `a_backup_of_another_history_is_known_by_its_term` in the crate `archive`, and the cluster's `the_archiver_replaces_a_newest_backup_that_is_damaged`.

**Cost.** The backup counts towards the archiver's 5%, so rounds are rarer.
