# SQLAlchemy listed a blocked chart if its column's type converted values

State: mended.

**How it showed.** Independent testing of a1a4c50e had a chart's id behind a `TypeDecorator` that stores a UUID without hyphens, and its ward as an enum. Both blocks vanished from the list.

**Cause.** The adapter looked only at the innermost type, and compared the ids with what the database has, which was not what the application reads. It also ignored a type's variant for one database, and put its test before a subquery's `LIMIT`. Django's adapter ignored a field's own conversions, and joined a `many` column's relation a second time.

**Fix.** Each adapter finds the type that the database in use has, and refuses a type that converts. The error says which expression to give. Passing the ids through the type's conversion was the other option, but that takes the application's objects, and an id is a string. An enum that stores its values now works on PostgreSQL too.

**Test.** `test_sqlalchemy_is_exact_for_the_types_that_it_takes`, `test_sqlalchemy_refuses_what_it_cannot_hold_to_the_ids` and `test_django_is_exact_for_the_fields_that_it_takes_and_refuses_others` in `sdks/conformance/test_python_sql.py`, on SQLite and PostgreSQL.

**Cost.** A type whose conversion is harmless is refused too, until the caller says so with an expression.
