# The feed confirms commits to a table that it no longer follows

**Open, with no test.** It concerns only commits that opt in with `remote_apply`.

With the feed as the synchronous standby, and a row in `shifts` whose tuple is in force:

```sql
CREATE TABLE new (LIKE shifts INCLUDING ALL); INSERT INTO new SELECT * FROM shifts;
ALTER TABLE shifts RENAME TO old; ALTER TABLE new RENAME TO shifts;
BEGIN; SET LOCAL synchronous_commit = remote_apply; DELETE FROM shifts; COMMIT;
```

The commit returns, and a check still allows. `ALTER PUBLICATION inforce_rota DROP TABLE shifts` in place of the first two lines does the same. Each was tried once, and failed at once.

## The cause

The stream says nothing of a table outside the publication, but it moves on, and `keep_confirming` confirms wherever it has come to. Only the probe's look at the catalog notices, every 500 ms, and the feed then compares the tables again. A wait for an LSN looks at the catalog first, and so is right.

## A likely fix, not tried

In `keep_confirming`, take the LSN, then have the probe look at the catalog, and only then confirm. The change to the catalog is visible before any later write to that table can commit, so the look would see it. That adds one query to each confirmation, on the connection that waits share, so time both kinds of commit with it.
