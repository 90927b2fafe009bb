"""Refuses a statement of SQLAlchemy's in which a filter's columns are not those of one row.

SQLAlchemy adds any table that a condition names to some FROM, and so a slip gives no error, but the
values of every row. Which FROM that is, it decides only as it compiles. So each column is compiled
on trial where the filter stands, and each table that it names is resolved as the database would:
by its name, from the innermost `select` outwards. What reaches the statement must be the id's
table or be joined to it, and must not be another alias of that table.
"""

from collections.abc import Iterable, Iterator
from typing import Any, NoReturn

import sqlalchemy as sa
from sqlalchemy.ext.compiler import compiles
from sqlalchemy.sql import operators, visitors
from sqlalchemy.sql.compiler import SQLCompiler
from sqlalchemy.sql.functions import FunctionElement

from inforce._errors import BadArgument

TIE = (
    "tie it to the row with where(Carer.chart_id == Chart.id), and by no join or text. In a "
    "subquery, add correlate(Chart) before subquery(). If id is an alias's, use that for Chart"
)


class Part(FunctionElement[Any]):
    """A part of a filter, which has arguments as a function does."""

    inherit_cache = True

    @property
    def arguments(self) -> list[Any]:
        """SQLAlchemy's `clauses` is remembered, even by a copy that it turns to an alias."""
        clauses: Any = self.clause_expr.element
        return list(clauses)


class OneRow(Part):
    """Is true, or an error. Its arguments are the plan's question, the id, and each other
    column as a `Named`. Every filter has one.
    """

    name = "inforce_row"
    inherit_cache = True

    @property
    def _from_objects(self) -> Any:
        return self.row[0]._from_objects

    @property
    def question(self) -> Any:
        """A parameter that is never sent, and says whose filter this is."""
        return self.arguments[0]

    @property
    def row(self) -> list[Any]:
        return self.arguments[1:]


class Named(Part):
    """Its arguments are a column's name, and its value or the `exists` of its many values."""

    name = "inforce_named"
    inherit_cache = True


class Via(Named):
    """A column of another object than the row, which may be in the same table."""

    inherit_cache = True


@compiles(OneRow)
def _compile(row: OneRow, compiler: SQLCompiler, **options: Any) -> str:
    # A condition that is only printed is in no statement.
    if compiler.stack:
        id, *columns = row.row
        ids = _Trial(compiler, [], "id").outer_columns(id, options)
        if ids:
            statement = _Statement(compiler.stack[-1], ids)
            for column in columns:
                name, value = column.arguments
                trial = _Trial(compiler, ids, name.name)
                read = trial.outer_columns(value, options)
                is_many = isinstance(value, sa.Exists)
                if (is_many or trial.has_own_table) and not read:
                    _refuse(f"the select of {name.name} gives every row the same values: {TIE}")
                if is_many and not trial.has_own_table and _names(read) - statement.home:
                    _refuse(
                        f"the select of {name.name} reads only what the query has joined: leave "
                        "the table of its values out of correlate"
                    )
                for it in read:
                    statement.check(name.name, it.table, isinstance(column, Via))
    return "1 = 1"


def rows_in(expression: Any) -> Iterator[OneRow]:
    """Stands for each filter in an expression, at any depth."""
    return (it for it in visitors.iterate(expression) if isinstance(it, OneRow))


class _Trial:
    """Compiles one column, to learn what it reads of the statement around it."""

    def __init__(self, compiler: SQLCompiler, ids: list[Any], name: str) -> None:
        self.compiler: Any = type(compiler)(compiler.dialect, None)
        self.compiler.stack = list(compiler.stack)
        self.depth = len(compiler.stack)
        self.ids = ids
        self.name = name
        self.outer: list[Any] = []
        self.has_own_table = False
        # Each union, and those of its branches that read a table outside it, by their addresses.
        self.unions: dict[int, tuple[Any, dict[int, Any]]] = {}
        self.recursive: set[int] = set()

    def outer_columns(self, value: Any, options: dict[str, Any]) -> list[Any]:
        visit = self.compiler.visit_column

        def visit_column(column: Any, **options: Any) -> Any:
            if getattr(column.table, "named_with_column", False):
                self._resolve(column)
            return visit(column, **options)

        self.compiler.visit_column = visit_column
        self.compiler.process(value, **{**options, "from_linter": None})
        for address, (union, tied) in self.unions.items():
            if address not in self.recursive and len(tied) < len(union["selectable"].selects):
                _refuse(f"a branch of {self.name}'s union gives every row the same values: {TIE}")
        return self.outer

    def _resolve(self, column: Any) -> None:
        table = column.table
        selects = self.compiler.stack[self.depth :]
        if getattr(table, "recursive", False):
            # The step of a recursion is tied through its start.
            self.recursive |= {id(it) for it in selects}
        branch = None
        for select in reversed(selects):
            selectable = select["selectable"]
            if not isinstance(selectable, sa.CompoundSelect):
                if table.name in _names(select["asfrom_froms"]):
                    self.has_own_table = True
                    self._check_own(select, table)
                    return
            elif branch and selectable.keyword.value.startswith("UNION"):
                self.unions.setdefault(id(select), (select, {}))[1][id(branch)] = branch
            branch = select
        self.outer.append(column)

    def _check_own(self, select: Any, table: Any) -> None:
        """A copy of the rows' table that is neither joined nor shown was meant to be the row.

        And if one of a `select`'s own tables is tied to the row, so must that of its values be.
        """
        froms = select["asfrom_froms"]
        meant = [it for it in froms if isinstance(it, sa.Join)]
        meant += select["selectable"].columns_clause_froms
        if len(froms) > 1 and table.name not in _names(meant) and _ids_in(table, self.ids):
            _refuse(f"a select in {self.name} reads every row of {table.description}: {TIE}")
        tied = _joined_to(_names(select["correlate_froms"]) - _names(froms), select)
        shown = _names(select["selectable"].columns_clause_froms)
        if tied & _names(froms) and shown and not shown & tied:
            _refuse(f"a select in {self.name} ties another table than that of its values: {TIE}")


class _Statement:
    """The statement that the filter is in, which must be about the table of the `ids`."""

    def __init__(self, entry: Any, ids: list[Any]) -> None:
        self.ids = ids
        self.home = {it.table.name for it in ids}
        statement = entry["selectable"]
        froms = entry["asfrom_froms"]
        joins = [it for it in froms if isinstance(it, sa.Join)]
        where = getattr(statement, "_where_criteria", ())
        self.conditions = [*where, *(it.onclause for it in joins)]
        own = _names(froms)
        around = _names(entry["correlate_froms"]) - own
        self.joined = _joined_to(self.home, entry)
        is_select = isinstance(statement, sa.Select)
        shown = _names(statement.columns_clause_froms if is_select else [statement.table])
        strays = [it for it in froms if getattr(it, "name", None) in shown - self.joined]
        is_apart = own - self.joined and not (shown | around) & self.joined
        if is_apart or any(_ids_in(it, ids) for it in strays):
            _refuse(
                f"id is in {ids[0].table.description}, which the query does not join to its rows: "
                "give the columns of the table or the alias that the query reads"
            )

    def check(self, name: str, table: Any, is_via: bool) -> None:
        if table.name not in self.joined:
            _refuse(f"{name} reads {table.description}: join that to the table of id")
        twins = [] if is_via or table.name in self.home else _ids_in(table, self.ids)
        if not all(self._equates(id, twin) for id, twin in twins):
            _refuse(
                f"{name} reads another alias of the rows' table than id does: give both from the "
                "same one, or plan it with `via` if it is another row's"
            )

    def _equates(self, *columns: Any) -> bool:
        demands = _parts(self.conditions, (operators.and_,))
        equations = (it for it in demands if getattr(it, "operator", None) is operators.eq)
        return any(_spelled([it.left, it.right]) == _spelled(columns) for it in equations)


def _joined_to(tables: set[str], entry: Any) -> set[str]:
    """These tables, and all that a statement's joins and conditions link to them."""
    froms = entry["asfrom_froms"]
    where = getattr(entry["selectable"], "_where_criteria", ())
    comparisons = _parts(where, (operators.and_, operators.or_, operators.inv))
    links = [_names([it]) for it in [*froms, *comparisons]]
    links.append(_names(entry["correlate_froms"]) - _names(froms))
    # A lateral subquery, or a function such as json_each, is joined by its arguments.
    joined = tables | _names(it for it in froms if getattr(it, "_is_lateral", False))
    joined |= _names(it for it in froms if isinstance(it, sa.TableValuedAlias))
    while more := [it for it in links if it & joined and it - joined]:
        joined = joined.union(*more)
    return joined


def _ids_in(table: Any, ids: list[Any]) -> list[tuple[Any, Any]]:
    """Each of the `ids` that `table` has too, under whatever alias, and its column there."""
    pairs = ((id, table.corresponding_column(it)) for id in ids for it in id.base_columns)
    return [(id, twin) for id, twin in pairs if twin is not None]


def _parts(conditions: Iterable[Any], joiners: tuple[Any, ...]) -> Iterator[Any]:
    """The conditions, split wherever one of these operators joins them."""
    for it in conditions:
        if isinstance(it, sa.Grouping):
            yield from _parts([it.element], joiners)
        elif isinstance(it, sa.UnaryExpression) and it.operator in joiners:
            yield from _parts([it.element], joiners)
        elif isinstance(it, sa.BooleanClauseList) and it.operator in joiners:
            yield from _parts(it.clauses, joiners)
        else:
            yield it


def _names(elements: Iterable[Any]) -> set[str]:
    """The tables of some FROMs or expressions."""
    return {it.name for one in elements for it in one._from_objects if hasattr(it, "name")}


def _spelled(columns: Iterable[Any]) -> set[tuple[frozenset[str], str | None]]:
    return {(frozenset(_names([it])), getattr(it, "name", None)) for it in columns}


def _refuse(message: str) -> NoReturn:
    raise BadArgument(message, "bad_setting")
