# A backup that was stopped left the audit trail unsaved until the next one

State: mended.

**How it showed.** Independent testing of a1a4c50e once saw the trail fail to verify after a restore from a backup during which the archiver had been stopped. No record was kept, so the cause is from reading, and a test reproduces it.

**Cause.** A backup gets its name before its segments are saved, so that no trouble with the trail can cost the latest revocations. Nothing went back for the segments. A replay from that backup rebuilds only later ones, and `restore` says how many it lacks.

**Fix.** After it starts, and whenever there is a newer backup, the archiver saves the segments that the newest backup lacks. It tries again until the nodes have answered.

**Test.** The cluster's `the_archiver_saves_the_audit_segments_that_a_stopped_backup_has_left_out`.

**Cost.** A segment can be downloaded twice, if a backup is saving it just then. The segments are still lost if the cluster is lost before the archiver runs again, unless an earlier backup is replayed.
