# A release missed the lock-outs of a later history that was shorter

State: mended.

**How it showed.** An independent tester of restores found it in the release that judges by effect. A first restore dropped 60 requests. In the new history Bo was suspended and Omar dismissed. A second restore from the first backup listed neither, and had only the general doubt that the replay cannot go on.

**Cause.** The later history was read from the position at which the old one ended. It had forked before that, and used those positions again.

**Fix.** Another history is read from the fork. `replay/forks.rs` finds that by a binary search for the last entry that both audit trails have, so it does not matter how many restores lie between them.

**Test.** `by_effect_a_later_history_is_read_from_its_fork`, in `crates/cli/tests/cluster/undoing/releasing.rs`. Without the fix the refusal did not name Bo. Its first form passed without the fix, so it now suspends Bo at once, and asserts that the old history had used that position.

**Cost.** Two searches of a trail for each bit of the position. By reading, what only the restored history did after the fork is still not compared, apart from its administrators. The general doubt stands for that.
