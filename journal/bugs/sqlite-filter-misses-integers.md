# On SQLite, a list showed a chart whose team barred the reader

State: mended.

**How it showed.** Independent testing of a1a4c50e kept a chart's teams as integers in a JSON array. The block on a team had no effect on the list. With `coalesce(moved_to, ward)` as the ward, a nurse was listed nothing.

**Cause.** The test that lets SQLite use an index compared a value with strings, and only a column's affinity makes those equal an integer. An expression has none. A `many` column used that test under `NOT EXISTS` too, where a miss lets the row in. A UUID that was kept in capitals or as 16 bytes matched no id either.

**Fix.** A list has each id in every form that SQLite may keep it in. A list that keeps rows out is tested only by the exact comparison, in a subquery too.

**Test.** `test_sqlite_matches_an_id_however_it_keeps_it` in `sdks/conformance/test_python_sql.py` holds the executed query to checks, over affinities, expressions and types.

**Cost.** For SQLite, a list of integers is twice as long, and one of UUIDs has four spellings in place of two. No index on a `many` column of text serves a block, so the join's key must have one. We measured neither.
