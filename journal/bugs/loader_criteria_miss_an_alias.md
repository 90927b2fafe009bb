# As loader criteria, a filter missed one side of a self-join

State: mended.

**How it showed.** An independent tester gave a filter to SQLAlchemy's `with_loader_criteria(Chart, …, include_aliases=True)`, and joined an alias of `Chart` with an `ON` clause of their own. The alias's rows were listed unfiltered. A condition written by hand fared the same, in SQLAlchemy 2.1.11.

**Cause.** SQLAlchemy adds the condition to that `ON` clause without turning it to the alias, so it tests the first table twice. Without `include_aliases`, which is the default, it passes over every alias.

**Fix.** We first thought that a filter cannot know that it was meant for more, and that only refusing every self-join would do. But SQLAlchemy annotates what it takes from loader criteria. A filter that finds itself so annotated now demands a filter on each copy of its table in the statement, other than one that a `via` column reads. Otherwise it raises `BadArgument`.
Our first version also refused SQLAlchemy's own loads of a relationship to the same table, which use loader criteria and join a copy of the parents. Those statements are passed over.
Turning the misplaced condition to the alias would have mended only the first of the two causes.

Without `include_aliases`, a query that reads nothing but an alias never compiles the filter, so nothing of ours ran, and we first left that to the manual. Trying other instances showed two more: SQLAlchemy ignores the options of an inner `select`, as in the usual `count` of a subquery, and those of a statement that reads the table without its class.
The SDK now wraps the four methods with which SQLAlchemy compiles a whole statement. If that statement's own options have a filter, it must be among those that SQLAlchemy heeds, or the statement must not read its table. And setting `include_aliases` on trial must filter nothing more.

| other way | why it lost |
| --- | --- |
| The event `before_execute`. | It is public, but runs for every execution of every query, and would have to walk each for inner options. |
| `@compiles(Select)`. | An application's own handler replaces ours in silence, and the dispatcher changes how result columns are mapped. |
| Setting `include_aliases` for the user. | It would also filter an alias that a `via` column reads, and hide rows. |

Release 0.5 replaced these checks with [one rule](../filters-in-options.md).

**Test.** `test_sqlalchemys_loader_criteria_filter_each_side_of_a_self_join_or_raise` and `test_sqlalchemys_loader_criteria_that_it_would_leave_out_raise` in `sdks/conformance/test_python_sql.py`.
