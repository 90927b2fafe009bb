# A page with `joinedload` raised an error if it had a plan's condition

State: mended.

**How it showed.** Independent testing of a1a4c50e got `BadArgument` from `joinedload` with `limit`, and `AttributeError` from a loader's `and_` and from `lambda_stmt`.

**Cause.** SQLAlchemy prints the condition in its `default` dialect on the way, for which there was no SQL. The others need a cache key, which the condition could not have, since its ids were not among its parameters.

**Fix.** The condition has the SQL and the ids for both databases as its arguments. The number that makes PostgreSQL plan afresh is filled in at each execution, so that it does not fill SQLAlchemy's cache.

**Test.** `test_sqlalchemy_pages_and_loads_with_each_users_own_ids` in `sdks/conformance/test_python_sql.py`, which also shows that nobody gets another's cached ids.

**Cost.** Each list is rendered for both databases.
