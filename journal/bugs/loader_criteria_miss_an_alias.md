# As loader criteria, a filter misses one side of a self-join

State: open.

**How it showed.** An independent tester gave a filter to SQLAlchemy's `with_loader_criteria(Chart, …, include_aliases=True)`, and joined an alias of `Chart` with an `ON` clause of their own. The alias's rows were listed unfiltered. A condition written by hand fared the same, in SQLAlchemy 2.1.11.

**Cause.** SQLAlchemy does not apply the condition to that alias. The filter is right where it stands, and does not know that it was meant for more.

**Fix.** None. Refusing every self-join beside a filter would refuse many right queries. Give the alias a filter of its own, in `where`.

**Test.** `test_sqlalchemy_applies_loader_criteria_to_both_sides_of_a_self_join` in `sdks/conformance/test_python_sql.py`, which is expected to fail.
