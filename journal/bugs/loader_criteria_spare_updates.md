# Updates, deletions and some joins escaped a filter in loader criteria

State: mended.

**How it showed.** An independent tester of the SDKs reached all rows with `Query.update`, `Query.delete`, an update from the table, `orm.join`, a full join, a table beside a class, and `immediateload`. Trying other instances added upserts, raw SQL, `contains_eager`, and an alias with another user's filter.

**Cause.** The SDK asked whether SQLAlchemy had registered the option, and not whether it had used it.

**Fix.** [Each use of the table must be shown to be filtered](../filters-in-options.md). That replaces the three earlier checks.

**Test.** `test_what_a_filter_may_not_reach_is_refused_for_everybody` and `test_another_users_filter_does_not_stand_in_for_the_criteria`, in `sdks/conformance/test_python_sql_options.py`.

**Cost.** One more compilation for each cached statement with such an option.
