# A row with a NULL link was in neither a filter nor its negation

State: mended.

**How it showed.** An independent tester ended the alerts on all charts that a nurse could no longer read, with `~permitted`. A chart that had left her ward for none kept its alert.

**Cause.** `NULL IN (…)` is NULL. `WHERE` takes that for false, and so does `WHERE NOT`. Only the lists that keep rows out had been made two-valued.

**Fix.** No test is ever NULL now. The SQL of all SDKs comes from one place, so all have the fix. The comparison that an index serves stays bare, and the guard is joined to it with `AND`. `COALESCE` around the whole test would have cost the index.

**Test.** `test_the_negation_of_a_filter_selects_all_other_rows`, for plain SQL, SQLAlchemy and Django, on SQLite and PostgreSQL. All 6 cases failed without the fix.
