# A power cut during an append made two nodes discard their whole logs

State: mended.

**How it showed.** With 1 of 3 nodes down, the last pages of an unacknowledged request read as zeroes on the other two. Both set their logs aside, the stale third won, and a revocation was undone.

**Cause.** raft-log drops only a last record that is short or all zeroes. Any other bad record counted as a corrupt disk.

**Fix.** Rule D9: a bad record that has a sector of zeroes, and no entry behind it, is dropped, and the log is marked torn until its repair ends. A torn log is a witness while every voter answers, so the cluster comes back unaided. A bad record before an entry is now always damage; a damaged length used to cut off the rest of the log in silence.

**Test.** `repairs::two_torn_logs_need_no_operator_and_lose_nothing`, `disk::tests::a_torn_last_record_…` and `…a_hole_is_a_tear_unless_…`, and the simulation's `disasters`, all in `inforce-log`.

**Cost.** A hole in one unsynced entry with a whole unsynced entry behind it still counted as a corrupt disk. [That has been mended since](torn_group_discards_the_log.md).

**Review.** A second reader cut the last record at every byte and flipped each of its bits, and found that [a flipped length passed for a cut](flipped_length_passes_for_a_cut.md). A synced last record that later reads as zeroes cannot be told from a torn one, which [the limits](../../docs/limits.md#failures) now say.
