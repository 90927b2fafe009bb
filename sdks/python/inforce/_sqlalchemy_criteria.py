"""Refuses a statement that has a filter in its options, unless that filters each use of its table.

SQLAlchemy applies an option where it sees fit, and leaves it out elsewhere without a word. So this
asks nothing of the option, and reads what was compiled instead. Each FROM that is the table, or an
alias of it, must have the filter in its WHERE, or in an ON that drops its rows.

The filter may never be compiled, so it cannot speak for itself, and the compiler is wrapped. That
runs once for each cached statement, and does next to nothing unless an option holds a filter.
"""

import functools
import re
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, NoReturn

import sqlalchemy as sa
from sqlalchemy import orm
from sqlalchemy.exc import DontWrapMixin
from sqlalchemy.sql import operators, visitors
from sqlalchemy.sql.compiler import SQLCompiler

from inforce._errors import BadArgument
from inforce._sqlalchemy_row import OneRow, Via, _names, _parts, rows_in

STATEMENTS = ("select", "compound_select", "insert", "update", "delete")

# The loaders that put a relationship's `and_` into their SQL, and those that load nothing.
LOADERS = ("select", "selectin", "subquery", "joined", "noload", "raise", "raise_on_sql")

REMEDY = (
    "give it its own filter, as in where(plan.sqlalchemy(id=alias.id)). Loader criteria reach only "
    "a mapped class, an alias only with include_aliases, and only from the outermost statement"
)


class _Refusal(BadArgument, DontWrapMixin):
    """SQLAlchemy would wrap any other error that comes while it gathers parameters."""


class _Level(NamedTuple):
    """One `select` or write within a statement, as the compiler's stack has it."""

    entry: dict[str, Any]
    is_outermost: bool


class _Trial:
    """Compiles a statement again, to learn its levels and its raw SQL.

    It passes over a filter's own subqueries, and a copy of the query that loaded some parents.
    """

    def __init__(self, compiler: Any, statement: Any) -> None:
        self.levels: list[_Level] = []
        self.texts: list[str] = []
        self.is_exempt = False
        trial: Any = type(compiler)(compiler.dialect, None, column_keys=compiler.column_keys)
        trial.stack = self.stack = _Stack(self)
        trial.statement = statement
        trial.visit_select = functools.partial(self._select, trial.visit_select)
        trial.post_process_text = functools.partial(self._text, trial.post_process_text)
        trial.escape_literal_column = functools.partial(self._text, trial.escape_literal_column)
        trial.process(statement)

    def _select(self, visit: Callable[..., str], select: Any, **options: Any) -> str:
        was_exempt = self.is_exempt
        self.is_exempt |= "inforce_test" in options or _is_of_a_filter(select)
        if len(self.stack) == 1 and "enclosing_alias" in options:
            known = _loaded_already(self.stack[0].get("compile_state"))
            self.is_exempt |= options["enclosing_alias"].name in known
        text = visit(select, **options)
        self.is_exempt = was_exempt
        return text

    def _text(self, visit: Callable[[str], str], text: str) -> str:
        self.texts += [] if self.is_exempt else [text]
        return visit(text)


class _Stack(list[dict[str, Any]]):
    def __init__(self, trial: _Trial) -> None:
        self.trial = trial

    def append(self, entry: dict[str, Any]) -> None:
        if not self.trial.is_exempt:
            self.trial.levels.append(_Level(entry, not self))
        super().append(entry)


def _is_of_a_filter(select: Any) -> bool:
    """It must see every row, since one that it missed might be the one that blocks."""
    names = (getattr(it, "name", None) for it in select._where_criteria)
    return "for_loader_criteria" in select._annotations or "inforce_test" in names


def filters_in_options(statement: Any) -> Iterator[tuple[Any, OneRow]]:
    """Each filter among a statement's own options, with its option or its step of a loader."""
    replaced = getattr(statement, "_memoized_select_entities", ())
    for option in (
        it for one in [statement, *replaced] for it in getattr(one, "_with_options", ())
    ):
        if isinstance(option, orm.util.LoaderCriteriaOption):
            yield from ((option, it) for it in rows_in(option.where_criteria))
        for step in option.context if isinstance(option, orm.Load) else ():
            yield from ((step, it) for one in step._extra_criteria for it in rows_in(one))


def _check(compiler: Any, statement: Any, filters: list[tuple[Any, OneRow]]) -> None:
    trial = None
    for option, row in filters:
        if not isinstance(option, orm.util.LoaderCriteriaOption):
            _check_loader(option)
            continue
        trial = trial or _Trial(compiler, statement)
        for table in _tables(option):
            if any(_mentions(it, table) for it in trial.texts):
                _refuse(f"loader criteria cannot filter {table.name} in raw SQL: use plan.sql")
            for level in trial.levels:
                for use in _uses(level, table):
                    _demand(compiler, row, list(_filters_of(use, level.entry)), use)


def _check_loader(step: Any) -> None:
    strategy = dict(step.strategy or ())
    is_heeded = strategy.get("lazy") in LOADERS and "eager_from_alias" not in step.local_opts
    if not is_heeded and "query_expression" not in strategy:
        _refuse("this loader ignores a filter in a relationship's and_: use selectinload")


def _tables(option: Any) -> list[Any]:
    """A subclass with a table of its own is read through a join to that of its base."""
    mappers = set(option._all_mappers())
    own = (it.local_table for it in mappers if it.concrete or it.inherits not in mappers)
    return [it for one in own for it in one._from_objects if hasattr(it, "name")]


def _mentions(text: str, table: Any) -> bool:
    """Before a dot, the name only qualifies a column."""
    return bool(re.search(rf'\b{re.escape(table.name)}\b(?!"?\.)', text, re.IGNORECASE))


def _uses(level: _Level, table: Any) -> Iterator[Any]:
    """The FROMs of one level that are `table`, under whatever alias."""
    statement = level.entry["selectable"]
    if isinstance(statement, sa.Insert):
        is_upsert = "update" in getattr(statement._post_values_clause, "__visit_name__", "")
        froms = [statement.table] if is_upsert else []
    else:
        froms = [it for one in level.entry["asfrom_froms"] for it in one._from_objects]
    known = _loaded_already(level.entry.get("compile_state")) if level.is_outermost else set()
    for use in froms:
        inner: Any = use
        while isinstance(inner, sa.Alias | sa.TableSample):
            inner = inner.element
        if getattr(inner, "name", None) == table.name and use.name not in known:
            yield use


def _loaded_already(state: Any) -> set[str]:
    """SQLAlchemy's own statements refresh an object, or join a copy of a relationship's parents."""
    if not hasattr(state, "_entities"):
        return set()
    loaded = _names(it.selectable for it in state._entities if hasattr(it, "selectable"))
    if state.compile_options._for_refresh_state:
        return loaded
    return _names(state.from_clauses) - loaded if len(state.current_path) > 0 else set()


def _filters_of(use: Any, entry: dict[str, Any]) -> Iterator[OneRow]:
    """The filters that a row of `use` must pass."""
    conditions = [*getattr(entry["selectable"], "_where_criteria", ())]
    for join in {it for one in entry["asfrom_froms"] for it in one._from_objects}:
        if isinstance(join, sa.Join) and not join.full:
            dropped = _names([join.right] if join.isouter else [join])
            conditions += [join.onclause] if use.name in dropped else []
    for condition in _parts(conditions, (operators.and_,)):
        own = [*_parts([condition], (operators.and_, operators.or_, operators.inv))]
        own = [it for it in own if isinstance(it, OneRow)]
        for row in own:
            id, *columns = row.row
            if use.name in _read_by([id, *(it for it in columns if isinstance(it, Via))]):
                yield row
        # Criteria may have their filter in a subquery, as `Note.chart.has(…)` does.
        if not own and use.name in _read_by([condition]):
            yield from (it for it in rows_in(condition) if "for_loader_criteria" in it._annotations)


def _read_by(expressions: list[Any]) -> set[str]:
    parts = (it for one in expressions for it in visitors.iterate(one))
    return _names(it for it in parts if isinstance(it, sa.ColumnClause))


def _demand(compiler: Any, wanted: OneRow, found: list[OneRow], use: Any) -> None:
    """Other users run what is compiled, so whose a second filter is shows only at each run."""
    if not found:
        _refuse(f"the loader criteria do not reach a use of {_source(use)}: {REMEDY}")
    if any(it.question._identifying_key == wanted.question._identifying_key for it in found):
        return
    construct = compiler.construct_params
    places = compiler.cache_key.bindparams if compiler.cache_key else ()
    place_of = {it._identifying_key: nth for nth, it in enumerate(places)}

    def construct_params(*arguments: Any, **keywords: Any) -> Any:
        def question(row: OneRow) -> object:
            given = keywords.get("extracted_parameters")
            place = place_of.get(row.question._identifying_key)
            return (given[place] if given and place is not None else row.question).value

        if question(wanted) not in map(question, found):
            _refuse(f"a use of {_source(use)} has another filter than the criteria's: {REMEDY}")
        return construct(*arguments, **keywords)

    compiler.construct_params = construct_params


def _source(use: Any) -> str:
    return str(getattr(use, "element", use).description)


def _noting(visit: Callable[..., str]) -> Callable[..., str]:
    @functools.wraps(visit)
    def noting(compiler: Any, statement: Any, *arguments: Any, **keywords: Any) -> str:
        if filters := list(filters_in_options(statement)):
            vars(compiler).setdefault("inforce_filters", []).extend(filters)
        return visit(compiler, statement, *arguments, **keywords)

    return noting


def _checking(begin: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(begin)
    def checking(compiler: Any, dialect: Any, statement: Any, *arguments: Any, **rest: Any) -> None:
        begin(compiler, dialect, statement, *arguments, **rest)
        filters = [*filters_in_options(statement), *vars(compiler).pop("inforce_filters", ())]
        # SQLAlchemy prints a statement in its `default` dialect, also for its own purposes.
        if filters and dialect.name != "default":
            _check(compiler, statement, list({(id(a), id(b)): (a, b) for a, b in filters}.values()))

    return checking


def _without_filters(write: Callable[..., int]) -> Callable[..., int]:
    """These drop the query's options before anything is compiled."""

    @functools.wraps(write)
    def checked(query: Any, *arguments: Any, **keywords: Any) -> int:
        if any(filters_in_options(query)):
            _refuse(f"Query.{write.__name__} ignores options: give the filter to Query.filter")
        return write(query, *arguments, **keywords)

    return checked


def guard_statements() -> None:
    """Call it once."""
    wrappers: list[tuple[type, str, Callable[[Any], Any]]] = [
        *((SQLCompiler, f"visit_{it}", _noting) for it in STATEMENTS),
        (SQLCompiler, "__init__", _checking),
        *((orm.Query, it, _without_filters) for it in ("update", "delete")),
    ]
    for owner, name, wrap in wrappers:
        setattr(owner, name, wrap(getattr(owner, name)))


def _refuse(message: str) -> NoReturn:
    raise _Refusal(message, "bad_setting")
