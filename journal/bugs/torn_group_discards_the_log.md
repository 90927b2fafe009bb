# A power cut amid one sync of several entries made nodes discard their logs

State: mended.

**How it showed.** Power failed on all 3 nodes while an entry of 2 MB and a short one behind it were unsynced, and the disks kept some of those sectors. In 1 of 4 such cuts, 2 nodes called their logs damaged, and every server refused until an operator forced an excuse. Nothing was lost. The case is `torn-pages`.

**Cause.** Rule D9 took any entry behind a bad record as proof that the record had been synced. But entries share a sync, and until that ends a disk keeps their sectors in any order. [The earlier fix](torn_append_discards_the_log.md) had listed this as its cost.

**Fix.** Each entry's record says up to which offset the files had been synced when it was written. A record with a sector of zeroes is damage only if an entry behind it says that it had been synced. Otherwise the log is torn there. Any other bad record is damage, as before.

**Test.** `disk::tests::a_hole_is_a_tear_unless_an_entry_behind_it_was_written_after_its_sync` and `disk::wal::tests::a_hole_in_the_last_sync_keeps_all_before_it_and_an_earlier_one_is_damage` in `inforce-log`. With the fix, the case passed on 3 nodes and on 5: 33 logs were torn, and no operator was needed.

**Cost.** An entry takes about 5 more bytes on disk, and the log's format is now 6. A sector that turns to zeroes later, anywhere in the last sync of entries, now passes for a tear, where only one in the last entry did. The log is then torn, and so counts only while every voter answers.

**Review.** A second reader found no loss within the assumptions. By reading, a log that drops a synced entry is a bad disk. With a watermark it is known bad. Without one it counts only while every voter answers, and one of the entry's other holders is then good. With 2 bad disks of 3, more losses go unnoticed than before, as [the limits](../../docs/limits.md#failures) say.
That reader added the second test, which zeroes each sector in turn, in syncs that hold a vote and a truncation and that span files. On a test build, `torn-pages` and `torn-roster` passed with 3 nodes and with 5, and `torn-tails` with 3 (seeds 9201 and 9202). `torn-pages` tore 27 logs, and no run called one damaged. All 14 cases of lost changes passed.
