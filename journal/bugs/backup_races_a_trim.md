# A backup that raced a trim lacked audit segments, and exited with 0

State: mended.

**How it showed.** An independent tester of the operator's tools trimmed the trail at `aab1c9f3` while a backup was being downloaded. The backup succeeded, although its file named segments that had not been saved.

**Cause.** The command listed the segments only after the download, when the trim had taken some off the cluster's list.

**Fix.** It also lists them before, and exits with 1 if it cannot save one from either list. The first list gets only 5 s, since no trouble with the trail may cost the state. If that list fails and a trim runs too, the gap still goes unreported until a restore.

**Test.** `a_backup_fails_if_a_trim_takes_its_segments_during_the_download`, whose proxy forces the order.

**Cost.** One more request for each backup.
