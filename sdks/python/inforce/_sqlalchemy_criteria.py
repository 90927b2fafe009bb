"""Refuses a statement that has a filter in its options, unless that filters each use of its table.

SQLAlchemy applies an option where it sees fit, and leaves it out elsewhere without a word. So this
asks nothing of the option, and reads what was compiled instead. Each FROM that is the table, or an
alias of it, must have the filter in its WHERE, or in an ON that drops its rows. So must a
subclass's own table, unless it is joined to that of its base.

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
    # If it is a subquery in a FROM: its alias, and the level that has that.
    around: "tuple[Any, _Level] | None"


class _Trial:
    """Compiles a statement again, to learn its levels and its raw SQL.

    It passes over a filter's own subqueries, and a copy of the query that loaded some parents.
    """

    def __init__(self, compiler: Any, statement: Any) -> None:
        self.levels: list[_Level] = []
        self.texts: list[str] = []
        self.is_exempt = False
        self.alias: Any = None
        trial: Any = type(compiler)(compiler.dialect, None, column_keys=compiler.column_keys)
        trial.stack = self.stack = _Stack(self)
        trial.statement = statement
        trial.visit_select = functools.partial(self._select, trial.visit_select)
        trial.visit_textclause = functools.partial(self._clause, trial.visit_textclause)
        trial.post_process_text = functools.partial(self._text, trial.post_process_text)
        trial.escape_literal_column = functools.partial(self._text, trial.escape_literal_column)
        trial.process(statement)

    def _select(self, visit: Callable[..., str], select: Any, **options: Any) -> str:
        was_exempt = self.is_exempt
        self.is_exempt |= "inforce_test" in options or _is_of_a_filter(select)
        self.alias = options.get("enclosing_alias")
        if len(self.stack) == 1 and self.alias is not None:
            known = _loaded_already(self.stack[0].get("compile_state"))
            self.is_exempt |= self.alias.name in known
        text = visit(select, **options)
        self.is_exempt = was_exempt
        return text

    def _clause(self, visit: Callable[..., str], clause: Any, **options: Any) -> str:
        if options.get("asfrom") and not self.is_exempt:
            self.texts.append(f"FROM {clause.text}")
        return visit(clause, **options)

    def _text(self, visit: Callable[[str], str], text: str) -> str:
        self.texts += [] if self.is_exempt else [text]
        return visit(text)


class _Stack(list[dict[str, Any]]):
    def __init__(self, trial: _Trial) -> None:
        self.trial = trial

    def append(self, entry: dict[str, Any]) -> None:
        alias, self.trial.alias = self.trial.alias, None
        if not self.trial.is_exempt:
            outer = (it for it in self.trial.levels if self and it.entry is self[-1])
            around = next(((alias, it) for it in outer if alias is not None), None)
            self.trial.levels.append(_Level(entry, not self, around))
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
    if _is_rest_of_an_object(statement):
        return
    trial = None
    for option, row in filters:
        if not isinstance(option, orm.util.LoaderCriteriaOption):
            _check_loader(option)
            continue
        trial = trial or _Trial(compiler, statement)
        for table, subclass in _tables(option):
            if any(_mentions(it, table) for it in trial.texts):
                _refuse(f"loader criteria cannot filter {table.name} in raw SQL: use plan.sql")
            for level in trial.levels:
                for use in _uses(level, table, compiler):
                    if subclass is None or not _is_joined_to_base(use, level.entry, subclass):
                        _demand(compiler, row, list(_filters_of(use, level)), use)


def _is_rest_of_an_object(statement: Any) -> bool:
    """So SQLAlchemy reads the columns of a subclass, for an object that is loaded already."""
    is_given = isinstance(statement, orm.FromStatement)
    return is_given and bool(statement._compile_options._for_refresh_state)


def _check_loader(step: Any) -> None:
    strategy = dict(step.strategy or ())
    is_heeded = strategy.get("lazy") in LOADERS and "eager_from_alias" not in step.local_opts
    if not is_heeded and "query_expression" not in strategy:
        _refuse("this loader ignores a filter in a relationship's and_: use selectinload")


def _tables(option: Any) -> Iterator[tuple[Any, Any]]:
    """Each table of the criteria's classes, with its mapper if it only extends a base's rows."""
    mappers = dict.fromkeys(option._all_mappers())
    for mapper in mappers:
        is_base = mapper.concrete or mapper.inherits not in mappers
        if is_base or not mapper.single:
            tables = (it for it in mapper.local_table._from_objects if hasattr(it, "name"))
            yield from ((it, None if is_base else mapper) for it in tables)


def _mentions(text: str, table: Any) -> bool:
    """Before a dot, the name only qualifies a column. In quotes it is a constant, unless the text
    has a place for a table: SQLite takes 'charts' for one there.
    """
    if not re.search(r"\b(from|join|update|into|table)|\bin\s*'", text, re.IGNORECASE):
        text = re.sub("'[^']*'", "", text)
    return bool(re.search(rf'\b{re.escape(table.name)}\b(?!"?\.)', text, re.IGNORECASE))


def _uses(level: _Level, table: Any, compiler: Any) -> Iterator[Any]:
    """The FROMs of one level that are `table`, under whatever alias."""
    statement = level.entry["selectable"]
    if isinstance(statement, sa.Insert):
        is_upsert = "update" in getattr(statement._post_values_clause, "__visit_name__", "")
        froms = [statement.table] if is_upsert else []
    else:
        froms = [it for one in level.entry["asfrom_froms"] for it in one._from_objects]
    known = _loaded_already(level.entry.get("compile_state")) if level.is_outermost else set()
    return (it for it in froms if _may_be(_source(it), table, compiler) and it.name not in known)


def _may_be(source: Any, table: Any, compiler: Any) -> bool:
    """Tables that one `MetaData` declares apart are two. Any other of that name may be the same."""
    if getattr(source, "name", None) != table.name:
        return False
    if getattr(source, "metadata", None) is not getattr(table, "metadata", ()):
        return True
    usual = compiler.dialect.default_schema_name
    return bool((source.schema or usual) == (table.schema or usual))


def _source(use: Any) -> Any:
    """The table or the `select` behind any aliases."""
    while isinstance(use, sa.Alias | sa.TableSample | sa.Subquery):
        use = use.element
    return use


def _loaded_already(state: Any) -> set[str]:
    """SQLAlchemy's own statements refresh an object, or join a copy of a relationship's parents."""
    if not hasattr(state, "_entities"):
        return set()
    loaded = _names(it.selectable for it in state._entities if hasattr(it, "selectable"))
    if state.compile_options._for_refresh_state:
        return loaded
    steps = [it for it in state.current_path.path if isinstance(it, orm.RelationshipProperty)]
    if not steps:
        return set()
    secondary = steps[-1].secondary
    between = set() if secondary is None else {_source(it) for it in secondary._from_objects}
    froms = (it for one in state.from_clauses for it in one._from_objects if hasattr(it, "name"))
    return {it.name for it in froms if _source(it) not in between} - loaded


def _conditions_of(use: Any, entry: dict[str, Any]) -> Iterator[Any]:
    """Those that a row of `use` must pass at its own level."""
    conditions = [*getattr(entry["selectable"], "_where_criteria", ())]
    for join in {it for one in entry["asfrom_froms"] for it in one._from_objects}:
        if isinstance(join, sa.Join) and not join.full:
            dropped = _names([join.right] if join.isouter else [join])
            conditions += [join.onclause] if use.name in dropped else []
    return _parts(conditions, (operators.and_,))


def _is_joined_to_base(use: Any, entry: dict[str, Any], subclass: Any) -> bool:
    """Then it has only the rows of that use of the base's table, which is checked by itself."""

    def pair(condition: Any) -> set[Any]:
        is_equation = getattr(condition, "operator", None) is operators.eq
        sides = [condition.left, condition.right] if is_equation else []
        columns = (it for it in sides if isinstance(it, sa.ColumnClause))
        return {(_source(it.table), it.name) for it in columns}

    own = [it for it in _conditions_of(use, entry) if _columns_of(use, [it])]
    wanted = [pair(it) for it in _parts([subclass.inherit_condition], (operators.and_,))]
    keys = [it for it in wanted if len(it) == 2]
    return bool(keys) and all(it in map(pair, own) for it in keys)


def _filters_of(use: Any, level: _Level) -> Iterator[OneRow]:
    """The filters that a row of `use` must pass."""
    return (row for row, _ in _tests_of(use, level))


def _tests_of(use: Any, level: _Level) -> Iterator[tuple[OneRow, set[str]]]:
    """Each such filter, with the names of those columns of `use` that say which row it tests."""
    for condition in _conditions_of(use, level.entry):
        own = [*_parts([condition], (operators.and_, operators.or_, operators.inv))]
        own = [it for it in own if isinstance(it, OneRow)]
        for row in own:
            id, *columns = row.row
            if names := _columns_of(use, [id, *(it for it in columns if isinstance(it, Via))]):
                yield row, names
        # Criteria may have their filter in a subquery, as `Note.chart.has(…)` does.
        if not own and (names := _columns_of(use, [condition])):
            rows = (it for it in rows_in(condition) if "for_loader_criteria" in it._annotations)
            yield from ((it, names) for it in rows)
    # A class with subclasses is often read through a subquery, and filtered outside that.
    select = level.entry["selectable"]
    if level.around and _passes_rows_on(select):
        alias, outer = level.around
        for row, names in _tests_of(alias, outer):
            shown = ((it, alias.corresponding_column(it)) for it in select.selected_columns)
            tested = [it for it, outside in shown if getattr(outside, "name", None) in names]
            if inner := _columns_of(use, tested):
                yield row, inner


def _passes_rows_on(select: Any) -> bool:
    """Whether no row of its result depends on another."""
    if not isinstance(select, sa.Select):
        return False
    columns = (it.element if isinstance(it, sa.Label) else it for it in select.selected_columns)
    is_plain = all(isinstance(it, sa.ColumnClause) and not it.is_literal for it in columns)
    is_merged = select._group_by_clauses or select._having_criteria or select._distinct
    is_raw = select._prefixes or select._suffixes
    return is_plain and not (is_merged or is_raw or select._has_row_limiting_clause)


def _columns_of(use: Any, expressions: list[Any]) -> set[str]:
    parts = (it for one in expressions for it in visitors.iterate(one))
    return {it.name for it in parts if isinstance(it, sa.ColumnClause) and use.name in _names([it])}


def _demand(compiler: Any, wanted: OneRow, found: list[OneRow], use: Any) -> None:
    """Other users run what is compiled, so whose a second filter is shows only at each run."""
    name = _source(use).description
    if not found:
        _refuse(f"the loader criteria do not reach a use of {name}: {REMEDY}")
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
            _refuse(f"a use of {name} has another filter than the criteria's: {REMEDY}")
        return construct(*arguments, **keywords)

    compiler.construct_params = construct_params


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
