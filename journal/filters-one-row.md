# A filter's columns must be those of one row

## The problem

A filter is a condition on one row's id and links. The adapters for SQLAlchemy and Django take those as the library's own expressions, and the library decides later which table each one reads. Neither gives an error for a slip. SQLAlchemy adds a missing table to some `FROM`, and Django adds a second join. The condition then tests other rows than the query lists.

Independent testers had found four such slips in turn, and each fix looked for that slip. The last asked whether a `many` column reads anything of the outer query. A `union` with one tied branch passed that, and so did a `FilteredRelation`, which moves `id` to a new join and leaves `OuterRef` behind.

## Options

| option | verdict |
| --- | --- |
| Refuse `union` and `FilteredRelation` by name | It would miss aliases, CTEs and a second `filter`. We tried those, and they listed wrongly. It would also refuse a `union` that is tied from outside, which is right and common. |
| Take a table and a key, and write the subquery ourselves | It is exact by construction, but breaks every program, and cannot express values behind two joins or in a JSON column. |
| Correlate for the user | We would have to guess which of two aliases was meant. |
| Turn SQLAlchemy's warning of a cartesian product into an error | It is the user's setting, sees only one level, and is silent for a self-join. |
| **Resolve each column as the database will, when the query is compiled** | Chosen. |

## The rule

Each filter carries one more term, which renders as `1 = 1`. It holds all the plan's columns, also those that this user's filter does not test, so a mistake shows for nearly every user. The libraries rewrite it with the rest of the query, so it sees the final aliases.

- **SQLAlchemy.** Each column is compiled on trial. A table is resolved by its name, from the innermost `select` outwards. What reaches the statement must be the id's table or be joined to it. Another alias of that table counts only if the query equates the two ids, or the column has `via`. SQLAlchemy caches what it has compiled, so the trial runs once for each shape of query.
- **Django.** The joins that follow a foreign key backwards set a row apart. Every field and every `OuterRef` must lie behind the same ones as `id`, and the query may not show a twin of such a join in its place.
- **Both.** A `union` is tied in all its branches or in none. `EXCEPT` and `INTERSECT` are exempt, since taking away a fixed set is a fair use.

## Wrong guesses

- The first idea for SQLAlchemy was to refuse any inner `select` that has the rows' table in its own `FROM`. That refuses `union(select(Chart.id, Chart.owner), …)` tied from outside. Now only a copy that is neither joined nor selected is refused.
- The empty filter was `pk__in=[]` in Django. Django then skips the whole query, which is wrong in the condition of an outer join: the wards should be listed with no charts. It is a plain false now.
- We suspected that a scoped server plans for a guest without the test that its checks make. That test concerns only groups that the server lacks, and no such group has an odd name that parses.

## What it cannot see

Whether a join that the user wrote is the right one, how many rows it gives, and anything in raw SQL.

## Fine points of release 0.4

SQLAlchemy and Django take each column's type from your model. **A type that converts its values is an error**, since the database may then spell an id otherwise than your checks do. That includes an enum of SQLAlchemy's that stores its members' names in place of their values. Give an expression that yields the id instead:

| the column | give |
| --- | --- |
| a UUID behind a `TypeDecorator` | `type_coerce(Chart.id, Uuid)`, with `Uuid(native_uuid=False)` if PostgreSQL has it as text |
| an enum that stores names | `cast(Chart.ward, String)` if the names are the ids, and otherwise a `case` |
| a field of your own, in Django | `ExpressionWrapper(F("ward"), TextField())` if the stored values are the ids |

Django refuses a many-to-many field or a reverse foreign key for a column that is not `many`, so give a `Subquery` if such a relation has only one row.

A `select` of a `many` column may have no `LIMIT`, `OFFSET` or `DISTINCT ON` of its own, and a queryset no slice, `distinct` fields or filter on a `Window`. Put those in a subquery. It must refer to the query's row, and so must each branch of a `union` in it, if one does. Tie it by a `where` on columns, or by `OuterRef`, and not by a join or raw SQL. A subquery needs its own `.correlate(Chart)`, or `OuterRef(OuterRef("pk"))`. Your query may join the table of that column's values. If the two share more than one other table, or only that one, name those that stand for the row, as in `select(…).correlate(Chart)`.

A query whose columns are not all those of one row raises `BadArgument` when it is run:

| the mistake | what to do |
| --- | --- |
| `id` or a column is in a table that the query does not join, as when it reads an alias | Give the alias's columns. |
| A column is in another alias of the rows' table than `id` is, or in Django lacks its prefix | Use one alias or path, or plan the column with `via`. |
| A filter in `with_loader_criteria` does not reach an alias, or SQLAlchemy ignores the option | Set `include_aliases`, or give the alias its own filter. Give the option to the outermost statement. An alias of a subclass with its own table needs `flat=True`. |
| Django joins the rows' table twice, for two calls of `filter`, or for `values` or an aggregate | Put all conditions into one `filter`, before those. |
| A `FilteredRelation` has a `many` column, whose `OuterRef` Django leaves on another join | Use `filter`. |
