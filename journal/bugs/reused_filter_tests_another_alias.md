# A filter that had been used before was not turned to an alias

State: mended.

**How it showed.** While we mended loader criteria, an old test was refused only if its filter had already been in another statement. In 0.4 the new test of that is refused too, although its query is sound.

**Cause.** SQLAlchemy remembers a function's `clauses` at their first use, and the copy that it turns to an alias inherits them. So the copy still named the first table.

**Fix.** The parts of a filter read their arguments afresh.

**Test.** The case "an alias, by a filter that was used before", in `sdks/conformance/test_python_sql_options.py`.
