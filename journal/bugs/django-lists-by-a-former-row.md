# Django listed a chart by a row that its queryset leaves out

State: mended.

**How it showed.** We gave Django's adapter the querysets whose like SQLAlchemy's refuses. A `many` column was to hold only each chart's highest team, chosen by `distinct("chart")` or by a filter on `RowNumber`. The list had 28 charts in place of 9. With the usual "latest stay", a former ward's nurses would have seen the chart.

**Cause.** The test of the ids goes into the queryset's `WHERE`, which the database applies before it picks one row of each group. So it picked among the reader's own teams.

**Fix.** Such a queryset is an error, whoever asks. The error says to put the choice in a subquery, which gives the right rows. The adapter cannot do that itself, since it would have to rewrite each `OuterRef` for one more level.

**Test.** `test_django_refuses_a_queryset_that_picks_among_its_rows` in `sdks/conformance/test_python_sql.py`, on SQLite and PostgreSQL.
