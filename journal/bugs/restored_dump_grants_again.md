# A dump that is restored beside the feed undoes revocations

State: open.

**How it showed.** An independent tester of the feed restored an old dump into a new server, first the schema and then the data. The feed applied the old rows, and waits succeeded. So it did after `pg_restore --clean` into the same database.

**Cause.** On the new server the feed sees empty tables, has nothing to hold back, and accepts that history by itself. The rows then come as new commits. In the same database, a restore looks like any migration.

**Fix.** None yet. For a new server, the feed could ask for an acceptance whenever the store differs at all. Until then, stop the feed for a restore, and repeat the lost revocations first.

**Test.** `known_issue_a_dump_that_is_restored_beside_the_feed_undoes_a_revocation`.
