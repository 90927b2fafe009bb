# Changed tests: tears within one sync

These changes came with [the fix to torn logs](../torn_group_discards_the_log.md). A second reader has checked them.

| test | change | why | verdict |
| --- | --- | --- | --- |
| `disk::tests::a_hole_before_an_entry_and_a_flipped_bit_are_no_tears` | Its two flips are now `a_flipped_bit_is_no_tear`, unchanged. Its hole moved to `a_hole_is_a_tear_unless_an_entry_behind_it_was_written_after_its_sync`. | The hole's two entries shared a sync, which is the very case that a power cut leaves. The new test requires damage when the later entry followed a sync: in one run, across a restart, and in a later file. | It was needed, since the old test demanded the bug. It is as strict for every hole that the disk shows to have been synced. |

The review of [the fix to imports](../import_goes_on_after_restore.md) changed the stand-in `import::restored_after`, which now refuses a write for another history, as a node does. The assertions of its two tests are unchanged. A second reader has checked that change, by reading. It was needed, since the commands no longer compare the replies. It is as strict: the stand-in accepts a write without the header, so a command that left it out would exit with 0 and fail both tests.

[The fix to a failed migration's clean-up](../failed_migration_deletes_restored_store.md) changed one assertion of `a_copy_that_a_restore_may_have_undone_in_part_is_not_said_to_have_caught_up`. It demanded that the copy "has been deleted" in the new history, which was the bug, and now demands "must be deleted".
The stand-in accepts a write that names no history, so a command that still deleted there would fail it.

A second reader has checked that change, by reading. It was needed, and is as strict: the exit code and the first message are unchanged, and `an_interrupted_copy_is_deleted` still demands the deletion within one history.
