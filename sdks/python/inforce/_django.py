"""A plan as a condition of Django's."""

import operator
import re
from collections.abc import Callable, Mapping
from functools import partial, reduce
from typing import Any

from django.db import models  # type: ignore[import-untyped]

from inforce._conversions import converts
from inforce._django_row import OneRow
from inforce._errors import BadArgument
from inforce._plan import IdType, Plan, Sql

HOOKS = (
    "from_db_value",
    "get_db_converters",
    "get_db_prep_save",
    "get_db_prep_value",
    "get_placeholder",
    "get_prep_value",
    "select_format",
)


class _Test(models.Func):  # type: ignore[misc]
    """A test of one field, whose type is known only once the query has resolved its name."""

    output_field = models.BooleanField()

    def __init__(self, field: Any, sql: Callable[[str, IdType], Sql]) -> None:
        super().__init__(field)
        self.sql = sql

    def as_sql(self, compiler: Any, connection: Any, **_: Any) -> tuple[str, list[object]]:
        [field] = self.get_source_expressions()
        column, own = compiler.compile(field)
        text, lists = self.sql(connection.vendor, _id_type(field.output_field))
        params: list[object] = []

        def fill(mark: re.Match[str]) -> str:
            params.extend(own if mark[0] == "@" else [lists.pop(0)])
            return column if mark[0] == "@" else "%s"

        return re.sub("[@?]", fill, text), params


def _expression(field: Any) -> Any:
    return models.F(field) if isinstance(field, str) else field


def condition(plan: Plan, fields: Mapping[str, Any]) -> Any:
    plan._demand(fields, lambda it: isinstance(it, tuple))
    for name, source in fields.items():
        if isinstance(source, tuple) and _picks_among_rows(source[0].all().query):
            raise BadArgument(
                f"{name} has a slice, distinct fields or a filter on a window: "
                "put those in a subquery, as in filter(pk__in=…)",
                "bad_setting",
            )

    def test(name: str, part: dict[str, Any]) -> Any:
        many = isinstance(fields[name], tuple)
        sql = partial(plan._test, part=part, many=many)
        if not many:
            return models.Q(_Test(fields[name], sql))
        rows, field = fields[name]
        # An alias shares the queryset's joins, where a second `filter` would join other rows.
        rows = rows.alias(inforce_value=_expression(field))
        exists = models.Exists(rows.filter(_Test("inforce_value", sql)))
        return models.Q(exists if "in" in part else ~exists)

    def join(is_and: bool, parts: list[Any]) -> Any:
        return reduce(operator.and_ if is_and else operator.or_, parts)

    def whole(field: Any) -> Any:
        if not isinstance(field, tuple):
            return _expression(field)
        return models.Exists(field[0].alias(inforce_value=_expression(field[1])))

    # An empty list of keys would empty the whole query, even as the condition of an outer join.
    listed = models.Q(models.Value(False)) if plan.filter is False else plan._fold(join, test)
    return models.Q(OneRow({name: whole(it) for name, it in fields.items()}, plan._via())) & listed


def _picks_among_rows(query: Any) -> bool:
    """The test goes into its WHERE, and so would see the rows that it then leaves out."""
    return bool(query.is_sliced or query.distinct_fields or query.where.contains_over_clause)


def _id_type(field: Any) -> IdType:
    while field.is_relation:
        field = field.target_field
    if converts(field, "django", HOOKS):
        raise BadArgument(
            f"{field} converts its values. If the database has the ids themselves, say so with "
            "ExpressionWrapper(F(name), UUIDField()), or with TextField or BigIntegerField",
            "bad_setting",
        )
    if isinstance(field, models.UUIDField):
        return "uuid"
    if isinstance(field, models.IntegerField):
        return "integer"
    if isinstance(field, models.CharField | models.TextField):
        return "text"
    raise BadArgument(f"{field} must be a string, an integer or a UUID", "bad_setting")
