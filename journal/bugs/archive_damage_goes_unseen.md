# Nothing looked for damage in the archive before a restore needed it

State: mended.

**How it showed.** The manual of a1a4c50e listed it as a limit. One bad byte stops a replay, so a restore lost every change from there to the disaster, and only then did anybody learn of it.

**Cause.** The archiver read only its last file, and only when it started.

**Fix.** The archiver keeps rereading what a restore from the newest backup would replay, past the page cache. A bad record, a missing file or a read error makes it log an error, raise the alert for gaps, and take a backup. The running cluster is the second copy.

| option | why not |
| --- | --- |
| Restore the entries after the bad record. | Each entry is judged by the state before it, so those after a lost one could apply to other people. |
| Write each record twice. | It doubles the disk and the syncs, and one failing disk takes both copies. |
| Fetch the record again. | The nodes keep only minutes of the log. |

**Test.** `a_check_fails_exactly_if_a_replay_would_stop_early` in the crate `archive`, and the cluster's `the_archiver_finds_damage_and_bridges_it_before_a_restore_needs_that_file`.

**Cost.** The archiver spends up to 5% of its time rereading.

**What remains.** The damaged records' own changes are lost if the cluster is lost before the next backup, since both copies are then gone. [The later ones are not](damage_costs_the_rest_of_the_archive.md). A second archiver, on another machine, covers that.
