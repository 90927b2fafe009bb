# The feed confirms commits to a table that it no longer follows

State: mended.

**How it showed.** With the feed as the synchronous standby, and a row in `shifts` whose tuple is in force:

```sql
CREATE TABLE new (LIKE shifts INCLUDING ALL); INSERT INTO new SELECT * FROM shifts;
ALTER TABLE shifts RENAME TO old; ALTER TABLE new RENAME TO shifts;
BEGIN; SET LOCAL synchronous_commit = remote_apply; DELETE FROM shifts; COMMIT;
```

The commit returned, and a check still allowed. So did a commit that itself replaced the table, converted a column, renamed a label of an enum, or changed the publication.
And while such a change to the publication waited for a real standby, a wait for the LSN of somebody else's deletion succeeded, with the tuple in force.

**Cause.** The stream says nothing of such changes, or of a table outside the publication. But it moves on, and the feed confirmed wherever it had come to.
A look at the catalog finds only what is visible, and a commit that waits for a standby is not.

**Fix.** The feed takes the LSN, looks at the catalog, and only then confirms. The same query asks whether a transaction that is still running has replaced any row that it looks at. If so it confirms nothing, and looks again.
A wait for an LSN is held only by a change that lets others write meanwhile, such as one to the publication.

| way to see a commit that is not visible | verdict |
| --- | --- |
| Its locks, in `pg_locks` | A `TRUNCATE` and an `ADD COLUMN` hold the same lock as a rename, and would hang too. It takes two looks, in the right order. Not built. |
| The `xmax` of the table's row in `pg_class` | A `TRUNCATE` replaces that row too. |
| **The `xmax` of its row type, its mapped columns, its schema, their enums, its parents and the publication** | Chosen. It is in the same snapshot as the fingerprint. |

`xmax` does not say whether the transaction has reached its commit. A migration that alters one table, and then waits for another that a waiting commit has locked, would hang with it for ever, and PostgreSQL would see no deadlock.
So a transaction that waits for a lock is passed over, since it cannot have committed.

**Test.** `a_commit_is_not_confirmed_early_because_its_table_has_just_been_replaced`, and the tests in `sync/confirmations.rs` up to `a_migration_and_a_commit_that_opts_in_do_not_wait_for_each_other`.

**Cost.** Such a commit hangs until its wait is cancelled, and later ones wait behind it. No snapshot shows it meanwhile, so the feed can never learn what it did.
The feed cannot tell a harmless change to those rows, such as `SET NOT NULL` on a mapped column, from a conversion. Commits that opt in also wait while such a migration is open.
The look took 0.19 ms in the database for 2 tables, and now takes 0.36. Each is the least of 200 runs, on PostgreSQL 15 and a crowded machine.

## Changes that only add rows

The first fix missed two commits that replace none of those rows. One made a table of the same name earlier in the `search_path`. The other gave a mapped table a child, and put a block into that.

| way to see a table that hides another | verdict |
| --- | --- |
| A lock on an earlier schema | Every new object there takes it. And the commit may itself make that schema, such as `"$user"`, which the default path names. |
| A lock on a relation that is not visible | Every `CREATE TABLE` in the database would hang. A rename would still pass. |
| Read a name without a schema as `public.NAME`, whatever the path says | The application would go on in the new table, and the feed would confirm commits that it does not follow. |
| **The same, and stop once the path leads elsewhere** | Chosen. The commit changes nothing that the file maps, so it is rightly confirmed. Once it is visible, the feed confirms nothing more, and asks for the schema. |

Whoever adds a child holds `SHARE UPDATE EXCLUSIVE` on the parent, and replaces its row in `pg_class` to set `relhassubclass`. `ANALYZE` does only the first, and `TRUNCATE` only the second, so the feed withholds on both together.
That flag stays set after a child is dropped, until the next `ANALYZE`. Meanwhile the lock alone counts.
The locks are read after the snapshot. A transaction that ends between the two was not waiting for the feed, and nobody else can have written to its child before the LSN was taken.

**Test.** `a_table_that_hides_a_mapped_one_stops_the_feed` and `a_commit_that_gives_its_table_a_child_is_not_confirmed`.

**Cost.** A table outside `public` needs its schema in the file. A commit that opts in also hangs if it sets a table's storage parameters, or both truncates and analyzes it.
