# One bad byte in the archive cost every later change

State: mended.

**How it showed.** It was left by [the fix for unseen damage](archive_damage_goes_unseen.md). A restore lost every change after the bad byte, even if that lay in a checksum, or before the backup's position. One in a file's header failed the restore as a broken chain.

**Cause.** Each record was found by the length of the one before it, and proved by that one's hash.

**Fix.** After damage the reader searches for the next batch that a node's signature proves. If no entry is missing, the replay goes on. Otherwise the restored state ends there, since later entries were judged by a state that nobody has. Those are judged again in a second state, [as after a skip](../plans-after-a-skip.md), and their changes go to a left-out file. `restore` lists each lost stretch, and each later request that had applied and now cannot, with positions and times.

Random damage to real archives showed that a file's only copy of the certificates could go too, so the writer now repeats them. In 30 such restores, no request was missing without being listed.

**Test.** `an_altered_byte_costs_at_most_its_own_record` in the crate `archive`, and the cluster's `damage_in_the_archive_costs_only_its_own_record_and_what_depends_on_that`. A disk's read error is treated as damage, but no test causes one.

**Cost.** A restore that meets damage holds two states in memory, unless `--left-out` is given. A file has its certificates up to 20 times. If the first copy is hit, the records before the next are lost too, unless another file starts with it.
