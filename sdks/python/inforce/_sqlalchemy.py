"""A plan as a condition of SQLAlchemy's."""

import re
from collections.abc import Mapping
from itertools import cycle, repeat
from typing import Any, NamedTuple

import sqlalchemy as sa
from sqlalchemy.engine import Dialect
from sqlalchemy.ext.compiler import compiles
from sqlalchemy.sql.compiler import SQLCompiler

from inforce._conversions import converts
from inforce._errors import BadArgument
from inforce._plan import IdType, Plan, Sql
from inforce._sqlalchemy_criteria import guard_statements
from inforce._sqlalchemy_lambdas import guard_lambdas, refuse_within_lambda
from inforce._sqlalchemy_lazy import guard_lazy_loads
from inforce._sqlalchemy_row import Named, OneRow, Part, Via

guard_statements()
guard_lambdas()
guard_lazy_loads()

DIALECTS: dict[str, Dialect] = {
    it: sa.make_url(f"{it}://").get_dialect()() for it in ("sqlite", "postgresql")
}

HOOKS = (
    "bind_expression",
    "bind_processor",
    "column_expression",
    "process_bind_param",
    "process_result_value",
    "result_processor",
)


class _Stored(NamedTuple):
    """A column as one database has it."""

    value: Any
    type: IdType


class _Test(Part):
    """A test of one column. With a type, SQLite would get `= 1` after it, and use no index.

    It has a `_Form` for each dialect. SQLAlchemy reuses what it has compiled with another
    statement's parameters, so all that differs between two tests must be among the arguments.
    """

    name = "inforce_test"
    inherit_cache = True


class _InferredTest(_Test):
    """A test in a `select` that does not say which of its tables are the outer query's."""

    inherit_cache = True


class _Form(Part):
    """Its arguments are the SQL, the column, the number in the SQL's comment, and its lists."""

    name = "inforce_form"
    inherit_cache = True


def _form(sql: Sql, column: Any) -> _Form:
    first = sql.params[0]
    type_: Any = sa.Text() if isinstance(first, str) else sa.ARRAY(sa.Text())
    # A list that the SQL repeats may be long, and is bound once.
    lists = [first] if all(it == first for it in sql.params) else sql.params
    comment = re.search(r"/\* (\d+) \*/", sql.text)
    # As a part of the text, each new number would push another statement out of the cache.
    text = sql.text.replace(comment[0], "/* # */") if comment else sql.text
    number: Any = sa.bindparam(None, int(comment[1]) if comment else 0, literal_execute=True)
    bound = [sa.bindparam(None, it, type_=type_) for it in lists]
    return _Form(sa.literal_column(text), column, number, *bound)


@compiles(_Test)
def _compile(test: _Test, compiler: SQLCompiler, **options: Any) -> str:
    # SQLAlchemy prints a statement in its `default` dialect, also for its own purposes.
    dialect = "sqlite" if compiler.dialect.name == "default" else compiler.dialect.name
    if dialect not in DIALECTS:
        raise BadArgument(f"a plan has no SQL for {dialect}", "bad_setting")
    form: Any = dict(zip(DIALECTS, test.arguments))[dialect]
    text, column, number, *lists = form.arguments
    marked = {"@": repeat(column), "#": repeat(number), "?": cycle(lists)}
    options = {**options, "inforce_test": True}
    return re.sub("[@?#]", lambda it: compiler.process(next(marked[it[0]]), **options), text.name)


@compiles(_InferredTest)
def _compile_inferred(test: _InferredTest, compiler: SQLCompiler, **options: Any) -> str:
    """One table ties the `select` to its row. A second may narrow it to what a search joined."""
    select: Any = compiler.stack[-1]
    shared = set(select["compile_state"]._get_display_froms()) - select["asfrom_froms"]
    # With none, a table that the query has too may have been meant as the tie.
    outer = compiler.stack[-2]["correlate_froms"] if len(compiler.stack) > 1 else set()
    doubtful = shared or (select["asfrom_froms"] & outer)
    if doubtful and len(shared) != 1:
        names = " and ".join(sorted(it.description for it in doubtful))
        raise BadArgument(
            f"the select of a `many` column shares {names} with the query: name the tables that "
            "stand for the query's row, as in select(…).correlate(Chart)",
            "bad_setting",
        )
    return _compile(test, compiler, **options)


def condition(plan: Plan, columns: Mapping[str, Any]) -> Any:
    refuse_within_lambda()
    plan._demand(columns, lambda it: isinstance(it, sa.Select))
    values = {name: _value(name, it) for name, it in columns.items()}
    stored = {name: {at: _stored(name, it, at) for at in DIALECTS} for name, it in values.items()}
    selects = {name: it for name, it in columns.items() if isinstance(it, sa.Select)}
    own = {name: _with_own_table(it, columns["id"]) for name, it in selects.items()}

    def test(name: str, part: dict[str, Any]) -> Any:
        many = name in own
        forms = [
            _form(plan._test(dialect, it.type, part, many), it.value)
            for dialect, it in stored[name].items()
        ]
        if not many:
            return _Test(*forms)
        kind = _InferredTest if columns[name]._auto_correlate else _Test
        exists = own[name].where(kind(*forms)).exists()
        return exists if "in" in part else ~exists

    def named(name: str) -> Named:
        kind = Via if name in plan._via() else Named
        return kind(sa.literal_column(name), own[name].exists() if name in own else values[name])

    others = (named(it) for it in columns if it != "id")
    row = OneRow(sa.bindparam(None, plan._question), columns["id"], *others)
    if plan.filter is False:
        # Beside `false()`, SQLAlchemy would drop the row, and with it every check of the statement.
        return sa.and_(sa.literal_column("1") == sa.literal_column("0"), row)
    listed = plan._fold(lambda is_and, parts: (sa.and_ if is_and else sa.or_)(*parts), test)
    return sa.and_(listed, row)


def _with_own_table(rows: Any, id: Any) -> Any:
    """The `rows` keep their values' table, even if the query joins it."""
    if not rows._auto_correlate:
        return rows
    own = set(rows.columns_clause_froms) - set(sa.select(id).columns_clause_froms)
    return rows.correlate_except(own.pop() if len(own) == 1 else None)


def _value(name: str, column: Any) -> Any:
    if not isinstance(column, sa.Select):
        return column
    # The test goes into its WHERE, and so would see the rows that these leave out.
    if not column.compare(column.limit(None).offset(None)) or _is_distinct_on(column):
        raise BadArgument(
            f"{name} has LIMIT, OFFSET or DISTINCT ON: select from its correlate(Chart).subquery()",
            "bad_setting",
        )
    [value] = column.selected_columns
    return value


def _is_distinct_on(rows: Any) -> bool:
    return bool(rows._distinct_on) or getattr(rows, "_pre_columns_clause", None) is not None


def _stored(name: str, column: Any, dialect: str) -> _Stored:
    """Refuses a type whose ids the database may spell otherwise than the application does."""
    if not hasattr(column, "type"):
        message = f"{name} must be a column, or a select if it is `many`, and no relationship"
        raise BadArgument(message, "bad_setting")
    layers = _layers(column.type.dialect_impl(DIALECTS[dialect]))
    if any(converts(it, "sqlalchemy", HOOKS) for it in [*_layers(column.type), *layers]):
        raise BadArgument(
            f"{name} has a type that converts its values. If the database has the ids themselves, "
            "say so with type_coerce(column, Uuid), or with String or Integer",
            "bad_setting",
        )
    stored = layers[-1]
    is_postgresql = dialect == "postgresql"
    if isinstance(stored, sa.Enum):
        if stored.enum_class and [it.value for it in stored.enum_class] != stored.enums:
            raise BadArgument(
                f"{name} is an enum whose values are not what the database has. If the ids are "
                "what it has, give cast(column, String), and otherwise a case() that makes them",
                "bad_setting",
            )
        return _Stored(sa.cast(column, sa.Text) if is_postgresql else column, "text")
    if isinstance(stored, sa.Uuid):
        is_hex = is_postgresql and not stored.native_uuid
        return _Stored(sa.cast(column, sa.Uuid) if is_hex else column, "uuid")
    if isinstance(stored, sa.Integer):
        return _Stored(column, "integer")
    if isinstance(stored, sa.String):
        return _Stored(column, "text")
    raise BadArgument(f"{name} must be a string, an integer or a UUID", "bad_setting")


def _layers(kind: Any) -> list[Any]:
    """A type, and all those that it decorates."""
    return [kind, *_layers(kind.impl_instance)] if isinstance(kind, sa.TypeDecorator) else [kind]
