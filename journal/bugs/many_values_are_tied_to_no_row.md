# A list showed every chart if the subquery of a `many` column was tied to no row

State: mended.

**How it showed.** An independent tester of clients did what two of the Python SDK's errors advised: `select(Carer.user).join(Chart).correlate(Chart)`, and a `LIMIT` inside `subquery()`. Checks allowed 1 chart of 3, and the list had all. Django's `filter(pk__in=…)` with a single `OuterRef` did the same.

**Cause.** SQLAlchemy correlates neither a table in a join, nor a subquery in `FROM` that does not ask for it. The `EXISTS` then has a table of charts of its own, and is the same for every row. The SDK looked for some ways to get there, and never for the result.

**Fix.** Both adapters refuse a subquery that does not depend on the outer query. SQLAlchemy's compiles it with the query's tables and without, and compares. Django's asks for its external columns.

**Test.** `test_sqlalchemy_refuses_many_values_that_are_the_same_for_every_row` and its twin for Django, on SQLite and PostgreSQL. All 6 cases failed without the fix.

**Cost.** A subquery that is tied only by raw SQL is refused too, since neither library can see that tie.

**Review.** An independent tester found that the fix refused `json_each` and `unnest` of the row's own column. That is mended, with `test_sqlalchemy_takes_many_values_from_a_function_of_the_row`. A `union` of which only one branch is tied still passed, and listed wrongly. [One rule for the row](../filters-one-row.md) has replaced both comparisons.
