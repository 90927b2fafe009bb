# An import or a migration went on after a restore, and said that all of it was in force

State: mended.

**How it showed.** By reading, and then against a stand-in for the cluster. A restore, a skip or a forced excuse between two batches can lose the earlier ones, which hold the blocks. `import` still exited with 0. `store migrate --follow`, which may run for days, still printed "caught up, and in force", although tuples that it had deleted could be back.

**Cause.** Neither command looked at the origin in its replies.

**Fix.** Both fail at the first reply from another history than that of their first write. That one batch has applied, and the message says to start again. A migration that has nothing to copy sends nothing, so it finds out at its next change.

**Test.** The cluster tests `import::an_import_does_not_go_on_in_a_history_that_may_lack_its_start` and `migration::a_copy_that_a_restore_may_have_undone_in_part_is_not_said_to_have_caught_up`.

**Cost.** They also fail after a restore from a seal, which has lost nothing.
