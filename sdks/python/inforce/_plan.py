"""A filter for the application's own query, and the forms that it can be given."""

import json
from collections.abc import Callable, Mapping
from dataclasses import KW_ONLY, dataclass
from typing import Any, Literal, NamedTuple, NoReturn, TypeVar

from inforce._errors import BadArgument
from inforce._json import encode
from inforce._native import render

Dialect = Literal["postgresql", "sqlite"]
IdType = Literal["text", "integer", "uuid"]
T = TypeVar("T")


@dataclass(frozen=True)
class Link:
    """A column that holds the users of `link`, a relation, in place of any stored tuples.

    `kind` says which users, such as "group#member", if the relation admits several. With `many`, a
    row may have several. With `via`, the relation is that of another column's object.
    """

    link: str
    _: KW_ONLY
    kind: str | None = None
    many: bool = False
    via: str | None = None


@dataclass(frozen=True)
class Parent:
    """For grants: a column that holds each row's parent, without its prefix `kind`, as "ward/"."""

    kind: str
    _: KW_ONLY
    many: bool = False


@dataclass(frozen=True)
class Field:
    """Where a column is in the database. Its SQL goes into the query as it is.

    One that is `many` also says `from_` where its values come, such as "chart_teams t", and `where`
    they belong to the row, such as "t.chart_id = charts.id".
    """

    sql: str | None = None
    type: IdType = "text"
    _: KW_ONLY
    from_: str | None = None
    where: str | None = None


class Sql(NamedTuple):
    """A condition in parentheses, and the values of its placeholders."""

    text: str
    params: list[str | list[str]]


class Plan:
    """The rows on which a check would allow the action, at `position`. Make one for each query.

    `filter` is False, or a tree of "and", "or", "in" and "not_in".
    """

    __slots__ = ("_columns", "_json", "_question", "filter", "position", "token")

    def __init__(self, planned: str, question: bytes = b"") -> None:
        fields = json.loads(planned)
        self._json = planned
        self._question = question
        self._columns: dict[str, dict[str, object]] = {"id": {}, **fields["columns"]}
        self.filter: Any = fields["filter"]
        self.position: int = fields["position"]
        self.token: str = fields["token"]

    def __bool__(self) -> NoReturn:
        raise TypeError("a plan is neither true nor false: put its filter into a query")

    def __repr__(self) -> str:
        return f"<Plan at position {self.position}: {self.filter!r:.200}>"

    def sql(self, dialect: Dialect, placeholder: str | None = None, /, **table: str | Field) -> Sql:
        """A condition for WHERE. `table` says where "id" and each column are, if not by that name.

        The first `placeholder` is "%s" for PostgreSQL and "?" for SQLite. asyncpg needs "$1".
        """
        placeholder = placeholder or ("%s" if dialect == "postgresql" else "?")
        return Sql(**_render(self._json, dialect, table, placeholder))

    def cerbos(self, **types: IdType) -> Any:
        """The filter of a PlanResources reply, for Cerbos's adapters."""
        return _render(self._json, "cerbos", {it: Field(type=types[it]) for it in types}, None)

    def sqlalchemy(self, **columns: Any) -> Any:
        """A condition for `where`, given the column of "id" and of each of the plan's.

        For one that is `many`, give a `select` of the row's values.
        """
        from inforce._sqlalchemy import condition

        return condition(self, columns)

    def django(self, **fields: Any) -> Any:
        """A `Q` for `filter`, given the name of the field of "id" and of each column.

        For one that is `many`, give a queryset of the row's values, and the name of their field.
        """
        from inforce._django import condition

        return condition(self, fields)

    def _demand(self, columns: Mapping[str, object], is_many: Callable[[Any], bool]) -> None:
        """An adapter's mistake must show for every user, and not only for one who is blocked."""
        if columns.keys() != self._columns.keys():
            raise BadArgument(f"give exactly these: {', '.join(self._columns)}", "bad_setting")
        for name, column in columns.items():
            if is_many(column) != self._columns[name].get("many", False):
                message = f"{name} takes a subquery if it is `many`, and only then"
                raise BadArgument(message, "bad_setting")

    def _via(self) -> tuple[str, ...]:
        """The columns that belong to another column's object, and not to the row."""
        return tuple(name for name, it in self._columns.items() if it.get("via"))

    def _fold(
        self, join: Callable[[bool, list[T]], T], test: Callable[[str, dict[str, Any]], T]
    ) -> T:
        """`join` makes an `and`, if told True, or an `or`. `test` makes a column's list."""

        def fold(part: Any) -> T:
            if "column" in part:
                return test(part["column"], part)
            return join("and" in part, [fold(it) for it in part.get("and") or part["or"]])

        return fold(self.filter)

    def _test(self, dialect: str, type: IdType, part: dict[str, Any], many: bool) -> Sql:
        """One list's SQL, in which "@" stands for the column, and "?" for each parameter.

        If the column is `many`, it tests whether one value is listed.
        """
        leaf = {**part, "column": "id"}
        alone = {"position": self.position, "token": self.token, "filter": leaf, "columns": {}}
        sql = Sql(**_render(json.dumps(alone), dialect, {"id": Field("@", type)}, "?"))
        return sql._replace(text=f"(NOT {sql.text})") if many and "not_in" in part else sql


def _render(
    planned: str, format: str, table: Mapping[str, str | Field], placeholder: str | None
) -> Any:
    fields = {name: Field(it) if isinstance(it, str) else it for name, it in table.items()}
    spelled = {
        name: {"sql": it.sql, "type": it.type, "from": it.from_, "where": it.where}
        for name, it in fields.items()
    }
    rendering = {"format": format, "table": spelled, "placeholder": placeholder}
    return json.loads(render(planned, encode(rendering)))
