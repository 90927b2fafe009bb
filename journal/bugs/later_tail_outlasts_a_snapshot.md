# A snapshot over a shorter tail of a later term spoiled the log

State: mended.

**How it showed.** Independent testing of a1a4c50e noted that no test covered [this bug of openraft's](mismatches_with_other_software.md). A new test gave a log a last entry at term 3, index 10, and then a snapshot that ends at term 2, index 20. After the purge, the next start set the whole log aside as damaged. It has not been seen on real processes.

**Cause.** openraft purges such a tail without truncating it. The log in memory purges by index, but its files kept the greater of the two ids as their last, and so disagreed with their entries.

**Fix.** The files' writer drops the uncommitted tail before such a purge. The snapshot is on the disk by then.

**Test.** `a_shorter_tail_of_a_later_term_does_not_outlast_a_snapshot`, which stops the node before the purge and after it.

**Cost.** None.
