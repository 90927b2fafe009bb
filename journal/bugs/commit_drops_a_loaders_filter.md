# After a commit, a filtered relationship had every row

State: mended, but for a path of several relationships from an object that was loaded before.

**How it showed.** An independent tester of the first fixes used `selectinload(Ward.charts.and_(filter))` and committed. `ward.charts` was then every chart. `subqueryload` and `lazyload` did the same.

**Cause.** A commit expires the relationship, and SQLAlchemy loads it again without the `and_`.

**Fix.** The loader leaves its filter with each object that it fills, and [the lazy loader takes it from there](../filters-in-options.md#later-loads).

**Test.** The cases "and a commit" in `test_python_sql_options.py`, and `test_the_first_filter_of_a_process_outlasts_a_commit`. `test_a_path_from_an_object_that_was_loaded_before_keeps_its_filter` is expected to fail.

**Cost.** Three more of SQLAlchemy's private methods are wrapped. The reload uses the plan of the first load.
