# An import or a migration went on after a restore, and said that all of it was in force

State: mended.

**How it showed.** By reading, and then against a stand-in for the cluster. A restore, a skip or a forced excuse between two batches can lose the earlier ones, which hold the blocks. `import` still exited with 0. `store migrate --follow`, which may run for days, still printed "caught up, and in force", although tuples that it had deleted could be back.

**Cause.** Nothing tied a batch to the history of those before it.

**Fix.** Both name the history of their first write in the header `Inforce-Origin`, and a node of any other refuses the request before it reaches the log. The message says to start again. A migration that follows its source also asks every 2 s, with an empty dry run.

**Test.** The cluster tests `import::an_import_does_not_go_on_in_a_history_that_may_lack_its_start` and `migration::a_copy_that_a_restore_may_have_undone_in_part_is_not_said_to_have_caught_up`, against a stand-in, and `migration::a_restore_ends_an_idle_migration_and_takes_no_write_for_the_lost_history`, on real nodes.

**Cost.** They also fail after a restore from a seal, which has lost nothing. `/v1/changes` reads one more header, and a migration that follows adds an empty entry to the log every 2 s.

**Review.** The first fix only compared the origins of the replies, so one batch still applied in the new history. A second reader showed on real nodes that this gave access. An export of 240,000 grants had 240 suspensions, and the cluster was restored from an empty backup amid its import. After the release, a server allowed 20 of the suspended people.
An idle migration also went on running, with "caught up, and in force" as its last word. The header replaced that fix, and the same case then allowed nobody. The test on real nodes failed against nodes without it. The two tests against the stand-in were not run with the header switched off.

A third reader found that the header had a gap. The founder of a skip or a forced excuse replays the old log, and so showed the old history until it had loaded the new one. A write for the old history that arrived meanwhile passed, waited for the new leader, and applied.
Until it grants leases, a node now catches up before it compares. `disks::histories::no_write_for_the_old_history_applies_while_a_forced_excuse_founds_the_new_one` holds that, and failed without it.
By reading, the 410's outcome is true of a retried batch: `not_applied` speaks of that attempt alone, and the client makes it `unknown` if an earlier one was in doubt. The OpenAPI document describes the header in words, as it does `Inforce-Age`, and its default reply covers the 410.
A fourth reader found nothing in that change, by reading. A node grants leases only once it has applied a read index, which a founder gets only from the new history's leader. Until then the write waits, or is refused as unavailable.
