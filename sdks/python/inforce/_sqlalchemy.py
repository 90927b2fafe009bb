"""A plan as a condition of SQLAlchemy's."""

import re
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

import sqlalchemy as sa
from sqlalchemy.ext.compiler import compiles
from sqlalchemy.sql.compiler import SQLCompiler
from sqlalchemy.sql.functions import FunctionElement

from inforce._errors import BadArgument
from inforce._plan import IdType, Plan, Sql


class _Test(FunctionElement[Any]):
    """A test of one column. With a type, SQLite would get `= 1` after it, and use no index."""

    name = "inforce_test"
    inherit_cache = False

    def __init__(self, column: Any, sql: Callable[[str], Sql]) -> None:
        super().__init__(column)
        self.sql = sql


@compiles(_Test)
def _compile(test: _Test, compiler: SQLCompiler, **options: Any) -> str:
    text, params = test.sql(compiler.dialect.name)

    def fill(mark: re.Match[str]) -> str:
        if mark[0] == "@":
            return compiler.process(test.clauses, **options)
        value = params.pop(0)
        type_: Any = sa.Text() if isinstance(value, str) else sa.ARRAY(sa.Text())
        return compiler.process(sa.bindparam(None, value, type_=type_), **options)

    return re.sub("[@?]", fill, text)


def condition(plan: Plan, columns: Mapping[str, Any]) -> Any:
    plan._demand(columns, lambda it: isinstance(it, sa.Select))
    values = {name: _value(it) for name, it in columns.items()}
    types = {name: _id_type(name, it) for name, it in values.items()}

    def test(name: str, ids: list[str], selects: bool) -> Any:
        rows = columns[name] if isinstance(columns[name], sa.Select) else None
        sql = partial(plan._test, type=types[name], ids=ids, selects=selects or rows is not None)
        if rows is None:
            return _Test(values[name], sql)
        exists = rows.where(_Test(values[name], sql)).exists()
        return exists if selects else ~exists

    if plan.filter is False:
        return sa.false()
    return plan._fold(lambda is_and, parts: (sa.and_ if is_and else sa.or_)(*parts), test)


def _value(column: Any) -> Any:
    if not isinstance(column, sa.Select):
        return column
    [value] = column.selected_columns
    return value


def _id_type(name: str, column: Any) -> IdType:
    stored = column.type
    while isinstance(stored, sa.TypeDecorator):
        stored = stored.impl_instance
    if isinstance(stored, sa.Uuid):
        return "uuid"
    if isinstance(stored, sa.Integer):
        return "integer"
    if isinstance(stored, sa.String):
        return "text"
    raise BadArgument(f"{name} must be a string, an integer or a UUID", "bad_setting")
