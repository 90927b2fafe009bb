# Loader criteria refused queries that had been exact

State: mended. It was never released.

**How it showed.** An independent tester of the first fixes found five: `selectinload` and `joinedload` with `of_type`, an aliased `with_polymorphic`, another schema's table of the same name, and the constant `'charts'`.

**Cause.** In the first three, SQLAlchemy reads the table in a subquery and puts the filter outside it, while the check looked at one level at a time. The other two compared bare names.

**Fix.** A filter outside a subquery counts if it tests the columns of that very use, and the subquery has only plain columns, with no limit, grouping or `DISTINCT`. Tables that one `MetaData` declares in different schemas are different. A name in quotes is a constant, unless the text has a place for a table.

**Test.** The cases "of a subclass", "a filter outside", "schema" and "constant", in `test_python_sql_options.py`.
