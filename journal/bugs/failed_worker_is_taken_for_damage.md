# A failing disk could make a start set a sound log aside

State: mended.

**How it showed.** It was found by reading, and no run on real processes has shown it.

**Cause.** Once raft-log's worker has failed, its callers get an error of the kind `Other` or `NotFound`. A start took those kinds for a corrupt log.

**Fix.** A failed sync during a start is reported as the disk's failure, so the node exits and keeps its log.

**Test.** `disk::wal::tests::a_failure_of_the_disk_during_a_start_is_not_taken_for_damage` in `inforce-log`.

**Review.** A second reader found nothing, by reading.
