# Django listed a blocked row if a field with several values was not declared `many`

State: mended.

**How it showed.** An independent tester of clients planned with `Link("blocked")`, and gave Django the name of a many-to-many field. A chart that blocked both Ana and Bo was in Ana's list. A reverse foreign key did the same.

**Cause.** Django joins such a field without being asked, and repeats the row for each value. The copy with Bo passed the test that keeps Ana out.

**Fix.** When the query resolves the condition, each field that is not `many` is resolved on a copy of the query. It is a `BadArgument` if a join on the way follows a foreign key backwards that is not unique, unless `id` is reached through that join too. That covers annotations, expressions and a subquery's outer references, and is the same for every user, blocked or not. An aggregate and a `Subquery` have one value, and pass.

**SQLAlchemy** makes no join by itself, and a relationship in place of a column raised an obscure error, which is now a `BadArgument`. A join that the application writes is like one in plain SQL: the adapter cannot tell how many rows its `ON` matches.

**Test.** `test_django_refuses_several_values_in_a_column_that_is_not_many`, on SQLite and PostgreSQL.

**Cost.** A reverse relation that happens to have one row, as a `FilteredRelation` may, is refused too. Give a `Subquery`.
