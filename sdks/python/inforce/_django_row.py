"""Refuses a query of Django's in which a filter's fields are not those of one row.

Django chooses each name's join only when it builds the query, and may join one relation twice. So
the joins are judged as the query has them when it is run. A row is set apart by the joins that can
repeat the query's model, and every field must lie behind no other such join than the id does.
"""

from collections.abc import Mapping
from typing import Any, NoReturn

from django.db import models  # type: ignore[import-untyped]
from django.db.models.sql import Query  # type: ignore[import-untyped]

from inforce._errors import BadArgument

TIE = 'tie it to the row with OuterRef("pk"), or in a subquery with OuterRef(OuterRef("pk"))'


class OneRow(models.Expression):  # type: ignore[misc]
    """Is true, or an error. A `many` field is given as an `Exists`, and `via` names such fields."""

    output_field = models.BooleanField()
    # It renders none of its fields.
    contains_aggregate = False
    contains_over_clause = False

    def __init__(self, fields: Mapping[str, Any], via: tuple[str, ...]) -> None:
        super().__init__()
        self.fields = dict(fields)
        self.via = via

    def get_source_expressions(self) -> list[Any]:
        return list(self.fields.values())

    def set_source_expressions(self, sources: list[Any]) -> None:
        self.fields = dict(zip(self.fields, sources, strict=True))

    def get_group_by_cols(self) -> list[Any]:
        return []

    def resolve_expression(self, query: Any = None, *args: Any, **options: Any) -> Any:
        resolved = super().resolve_expression(query, *args, **options)
        resolved._check_single_fields(query)
        return resolved

    def as_sql(self, compiler: Any, connection: Any) -> tuple[str, list[object]]:
        query = compiler.query
        to_row = self._check_single_fields(query)
        for name, field in self.fields.items():
            columns = _columns(field)
            if isinstance(field, models.Subquery | Query) and not columns:
                _refuse(f"the queryset of {name} gives every row the same values: {TIE}")
            if isinstance(field, models.Exists):
                _check_tie(query, name, columns, to_row, name in self.via)
            if name not in self.via:
                _check_rows(query, name, field, _columns(self.fields["id"]))
        _check_shown(query, to_row)
        return "1 = 1", []

    def _check_single_fields(self, query: Any) -> set[str]:
        """A further join would repeat the row, and any value but the blocked one would let it in.

        Returns the joins to the row itself, as when a query for wards reaches their charts.
        """
        to_row = _joins_to_many(query, _columns(self.fields["id"]))
        for name, field in self.fields.items():
            is_single = not isinstance(field, models.Exists)
            if is_single and _joins_to_many(query, _columns(field)) - to_row:
                _refuse(
                    f"a row can have several values of {name}: plan with many=True, and give a "
                    "queryset of them and their field. If it has only one, give a Subquery"
                )
        return to_row


def _check_tie(query: Any, name: str, tied_to: set[Any], to_row: set[str], is_via: bool) -> None:
    joins = _joins_to_many(query, tied_to)
    # Only the object of another column can lie on the way to the row.
    if joins - to_row or (to_row - joins and not is_via):
        _refuse(
            f"the queryset of {name} is tied to another row than that of id: give OuterRef the "
            "same path. A FilteredRelation moves id to a join that OuterRef lacks, so use filter"
        )


def _check_rows(query: Any, name: str, field: Any, ids: set[Any]) -> None:
    """A forgotten prefix reads another row of the id's model, or ties by another model's key."""
    if len(ids) != 1:
        return
    [id] = ids
    path = _path(query, id.alias)
    model = id.target.model
    # Django reads the key of a related row from the foreign key, and makes no join for it.
    if id.target.is_relation and not id.target.primary_key:
        path = [*path, id.target]
        model = id.target.related_model
    for column in _columns(field):
        own = _path(query, column.alias)
        if [*own, column.target] == path or column.alias not in query.alias_map:
            continue
        is_tie = isinstance(field, models.Exists)
        if own == path:
            is_other = is_tie and column.target.related_model is model
        else:
            is_on_the_way = own == path[: len(own)]
            is_on_the_way &= not all(it.one_to_one for it in path[len(own) :])
            is_other_key = is_tie and is_on_the_way and column.target.primary_key
            is_other = is_other_key or column.target.model is model
        if is_other:
            _refuse(
                f"{name} is read from another row than id is: give both the same path, or plan "
                "it with `via` if it is another row's"
            )


def _path(query: Any, alias: str) -> list[Any]:
    """The relations that lead from the query's model to a table."""
    join = query.alias_map.get(alias)
    return [*_path(query, join.parent_alias), join.join_field] if join and join.parent_alias else []


def _check_shown(query: Any, to_row: set[str]) -> None:
    """Each call of `filter` joins a relation anew, and `values` reads only one of those joins."""
    selected = [*query.select, *query.annotation_select.values()]
    shown = _joins_to_many(query, _all_columns(selected, frozenset()))
    unseen = {query.alias_map[it].join_field for it in to_row - shown}
    if unseen & {query.alias_map[it].join_field for it in shown - to_row}:
        _refuse(
            "the query shows other rows than the filter tests, since it joins their table twice: "
            "put all conditions on them into one call of filter, before values or annotate"
        )


def _joins_to_many(query: Any, columns: set[Any]) -> set[str]:
    """The joins on the way to these columns that follow a key backwards, unless it is unique."""
    found = set()
    for alias in {it.alias for it in columns}:
        while (join := query.alias_map.get(alias)) and join.parent_alias:
            key = join.join_field
            if isinstance(key, models.ForeignObjectRel) and not key.field.unique:
                found.add(alias)
            alias = join.parent_alias
    return found


def _columns(value: Any, inner: frozenset[str] | None = None) -> set[Any]:
    """The query's columns that an expression reads, and not those of `inner` subqueries.

    With no `inner` at all, it leaves out aggregates, which give a row one value whatever they join.
    """
    if isinstance(value, models.expressions.Col):
        return set() if value.alias in (inner or ()) else {value}
    if isinstance(value, Query) and value.combinator:
        branches = [_columns(it, inner) for it in value.combined_queries]
        if value.combinator == "union" and any(branches) and not all(branches):
            _refuse(f"a branch of a union gives every row the same values: {TIE}")
        return set().union(*branches)
    if isinstance(value, Query):
        tables = frozenset([*(inner or ()), *value.alias_map])
        return _all_columns([value.where, *value.annotations.values()], tables)
    if isinstance(value, models.Aggregate) and inner is None:
        return set()
    return _all_columns(getattr(value, "get_source_expressions", list)(), inner)


def _all_columns(values: list[Any], inner: frozenset[str] | None) -> set[Any]:
    return {column for it in values for column in _columns(it, inner)}


def _refuse(message: str) -> NoReturn:
    raise BadArgument(message, "bad_setting")
