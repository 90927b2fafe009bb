# The feed confirms commits to a table that it no longer follows

**State: open in part.** It concerns only commits that opt in with `remote_apply`.

With the feed as the synchronous standby, and a row in `shifts` whose tuple is in force:

```sql
CREATE TABLE new (LIKE shifts INCLUDING ALL); INSERT INTO new SELECT * FROM shifts;
ALTER TABLE shifts RENAME TO old; ALTER TABLE new RENAME TO shifts;
BEGIN; SET LOCAL synchronous_commit = remote_apply; DELETE FROM shifts; COMMIT;
```

The commit returned, and a check still allowed. `ALTER PUBLICATION inforce_rota DROP TABLE shifts` in place of the first two lines does the same. Each was tried once, and failed at once.

## The cause

The stream says nothing of a table outside the publication, but it moves on, and `keep_confirming` confirms wherever it has come to. Only the probe's look at the catalog notices, every 500 ms, and the feed then compares the tables again. A wait for an LSN looks at the catalog first, and so is right.

## The fix

`keep_confirming` takes the LSN, looks at the catalog, and only then confirms. The change to the catalog is visible before any later write to that table can commit, so the look sees it. That adds one query to each confirmation, which we have not timed.
The test is `a_commit_is_not_confirmed_early_because_its_table_has_just_been_replaced`.

**Cost.** Such a commit now hangs, and the feed with it. Its change is in no stream, and no snapshot shows it while it waits, so the feed can never learn it. The feed's log says to cancel the wait, after which it goes on. We had expected it to recover by itself.

## What remains

A transaction that opts in and itself replaces the table is invisible while it waits for the feed, so no look can see it. By reading, it is confirmed before it is in force. It has no test.
