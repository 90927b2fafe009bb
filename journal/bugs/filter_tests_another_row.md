# A filter tested other rows than the query listed

State: mended.

**How it showed.** An independent tester listed 3 charts where checks allowed 1, through a `union` with one untied branch. Another listed a blocked chart through Django's `FilteredRelation`. We then found the same with an alias in SQLAlchemy, with a `union` inside a Django subquery, and with a second call of `filter` or an early `values`.

**Cause.** Both adapters asked only whether a `many` column read anything of the outer query. They never asked whether that was the row of `id`, or whether all of the column did.

**Fix.** [One rule for the row](../filters-one-row.md), judged as the query is compiled.

**Test.** In `sdks/conformance/test_python_sql.py`, on SQLite and PostgreSQL: `test_sqlalchemy_refuses_many_values_of_which_only_some_are_the_rows`, `test_sqlalchemy_refuses_a_filter_for_another_alias_than_the_querys` and `test_django_is_exact_for_the_join_that_it_runs_or_refuses`. All 6 cases failed without the fix.

**Cost.** Some queries that were right are refused, since they look like the mistake: a `union` branch that is meant for every row, and a column from a self-join that is not planned with `via`.

**Review.** An independent tester tried about 100 more queries, and found five kinds that listed wrongly: the filter as a column beside an alias, a `select` that correlates the table of its own values, a forgotten prefix in Django, an aggregate over a second join, and an untied subquery for a single column. Those are refused now, and are in the same tests. So are a `select` whose own two tables are not joined, and in Django a tie to the row's parent. [One query](loader_criteria_miss_an_alias.md) still lists wrongly.
