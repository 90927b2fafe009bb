"""Refuses a statement whose loader criteria have a filter that SQLAlchemy would leave out.

SQLAlchemy passes over the options of an inner `select`, over tables that are read without the ORM,
and by default over aliases. The filter is then never compiled, so it cannot speak for itself. The
compiler's methods for whole statements are wrapped instead. They run once for each cached
statement, and do nothing unless its own options hold a filter.
"""

import copy
import functools
from collections.abc import Callable
from typing import Any, NoReturn

from sqlalchemy.orm.util import LoaderCriteriaOption
from sqlalchemy.sql import visitors
from sqlalchemy.sql.compiler import SQLCompiler

from inforce._errors import BadArgument
from inforce._sqlalchemy_row import OneRow, loads_relationship

STATEMENTS = ("visit_select", "visit_compound_select", "visit_update", "visit_delete")


class _Trial:
    """Compiles a statement, to learn which tables it reads, and which of its FROMs are filtered."""

    def __init__(self, compiler: Any, statement: Any) -> None:
        trial: Any = type(compiler)(compiler.dialect, None, column_keys=compiler.column_keys)
        self.tables: set[Any] = set()
        self.filtered: set[str] = set()
        visit = trial.visit_table

        def visit_table(table: Any, **options: Any) -> Any:
            self.tables.add(table._deannotate())
            return visit(table, **options)

        trial.visit_table = visit_table
        trial.inforce_filtered = self.filtered
        trial.statement = statement
        trial.process(statement)


def _has_filter(option: Any) -> bool:
    return isinstance(option, LoaderCriteriaOption) and any(
        isinstance(it, OneRow) for it in visitors.iterate(option.where_criteria)
    )


def _is_heeded(option: Any, compiler: Any) -> bool:
    keys = (("additional_entity_criteria", it) for it in option._all_mappers())
    return any(it is option for key in keys for it in compiler._global_attributes.get(key, ()))


def _with_aliases(statement: Any, options: list[Any]) -> Any:
    def widened(option: Any) -> Any:
        wide = copy.copy(option)
        wide.include_aliases = True
        return wide

    changed = statement._generate()
    changed._with_options = tuple(
        widened(it) if it in options else it for it in changed._with_options
    )
    return changed


def _check(compiler: Any, statement: Any, options: list[Any]) -> None:
    for option in (it for it in options if not _is_heeded(it, compiler)):
        tables = {table for mapper in option._all_mappers() for table in mapper.tables}
        if tables & _Trial(compiler, statement).tables:
            _refuse(
                "SQLAlchemy ignores these loader criteria: give them to the outermost statement, "
                "which must use the mapped class, or put the filter into where"
            )
    narrow = [it for it in options if not it.include_aliases]
    if narrow and not compiler.stack:
        wide = _Trial(compiler, _with_aliases(statement, narrow))
        # The aliases of eager loads have other names in each trial.
        if len(wide.filtered) > len(_Trial(compiler, statement).filtered):
            _refuse(
                "the loader criteria do not reach an alias of their table: set include_aliases, "
                "or give that its own filter"
            )


def _guarded(visit: Callable[..., str]) -> Callable[..., str]:
    @functools.wraps(visit)
    def guarded(compiler: Any, statement: Any, *arguments: Any, **keywords: Any) -> str:
        options = [it for it in statement._with_options if _has_filter(it)]
        is_own = options and compiler.stack and loads_relationship(compiler)
        text = visit(compiler, statement, *arguments, **keywords)
        if options and not is_own and not hasattr(compiler, "inforce_filtered"):
            _check(compiler, statement, options)
        return text

    return guarded


def guard_statements() -> None:
    """Call it once."""
    for name in STATEMENTS:
        setattr(SQLCompiler, name, _guarded(getattr(SQLCompiler, name)))


def _refuse(message: str) -> NoReturn:
    raise BadArgument(message, "bad_setting")
