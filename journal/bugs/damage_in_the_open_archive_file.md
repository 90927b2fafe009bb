# No backup bridged damage in the archive's file that was being written

State: mended.

**How it showed.** An independent tester of the operator's tools changed one byte of the open file, or deleted it. The archiver took a backup every 10 s, and none could be replayed from. A restore of the newest lacked a revocation that had been acknowledged 5 s before the cluster's loss.

**Cause.** A replay reads a file from its start. The archiver [found the damage](archive_damage_goes_unseen.md), but went on appending to the same file.

**Fix.** Once damage is found, the next batch begins a new file. That is settled before the backup is asked for, so the file begins no later than the backup.

**Test.** The cluster's `the_archiver_bridges_damage_in_the_file_that_it_is_writing`.

**Cost.** One more file each time that damage is found.
