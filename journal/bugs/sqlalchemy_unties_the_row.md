# SQLAlchemy listed every chart if a `many` value came from a joined table

State: mended.

**How it showed.** An independent tester of the fixes gave the column `select(Patient.team).where(Stay.patient_id == Patient.id)` to a query of charts that joined `Patient`. Checks allowed one chart, and the list had both.

**Cause.** An earlier fix has such a `select` read the table of its values itself, so that a search's join cannot narrow it. Here that table was its only tie to the row, so it gave every chart all patients' teams.

**Fix.** If a `select` is tied to no row, but reads a table that the query has too, that is an error which asks for `correlate`.

**Test.** `test_sqlalchemy_refuses_many_values_that_only_their_own_table_ties_to_the_row` in `sdks/conformance/test_python_sql.py`, on SQLite and PostgreSQL.

**Cost.** Such a `select` must say `.correlate(Patient)`, which release 0.2 inferred.
