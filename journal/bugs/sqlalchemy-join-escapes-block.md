# A search that joined a chart's teams escaped one team's block

State: mended.

**How it showed.** An independent tester of the clients searched charts by a team's name, with SQLAlchemy. Ana was on the staff of one of a chart's teams, and barred by the other. Its check was denied, but the search listed it.

**Cause.** SQLAlchemy takes every table that a subquery shares with its query for the query's own. So the `select` of the `many` column saw only the team that the search had joined. It also looks only one level up: inside another subquery, that `select` was tied to no chart at all.

**Fix.** The `select` always reads the table of its values itself, and finds the others at any level. If it shares more than one of those with the query, that is an error which asks for `correlate`. A `select` that has its own `correlate` is left alone.
Correlating only the id's table was the other option, but a column that is reached through a joined parent would then have had every parent's values.

**Test.** `test_sqlalchemy_reads_all_of_a_rows_values_whatever_the_query_joins` in `sdks/conformance/test_python_sql.py`, on SQLite and PostgreSQL.

**Cost.** A `select` that is meant to share two tables with its query, or the table of its values, must say so.
