"""Refuses a filter that one of SQLAlchemy's lambdas would keep for the next user.

SQLAlchemy calls such a lambda once, and keeps what it returns. Later it replaces only the values
that it finds in the lambda's closure, and in loader criteria not even all of those.
"""

import inspect
from typing import Any, NoReturn

from sqlalchemy.sql import lambdas, visitors

from inforce._errors import BadArgument
from inforce._sqlalchemy_criteria import filters_in_options
from inforce._sqlalchemy_row import rows_in


def refuse_within_lambda() -> None:
    """The first filter of a process is made before `guard_lambdas` could have seen its lambda."""
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_globals is vars(lambdas):
            _refuse()


def guard_lambdas() -> None:
    """Call it once. It refuses a filter that a lambda gets from anywhere but its closure."""
    analyzed: Any = lambdas.AnalyzedFunction
    deferred: Any = lambdas.DeferredLambdaElement
    coerce = analyzed._coerce_expression
    resolve = deferred._resolve_with_args

    def coerce_expression(function: Any, element: Any, *arguments: Any) -> None:
        coerce(function, element, *arguments)
        # A first call only studies the lambda, and nothing of it is kept.
        if "closure_cache_key" not in vars(element):
            return
        replaced = set()
        while element is not None and not isinstance(element, deferred):
            values = vars(element).get("_resolved_bindparams", ())
            replaced |= {it._identifying_key for it in values}
            element = element.parent_lambda
        for kept in function.expected_expr if function.is_sequence else [function.expected_expr]:
            _check(kept, replaced)

    def resolve_with_args(element: Any, *arguments: Any) -> Any:
        kept = resolve(element, *arguments)
        _check(kept, set())
        return kept

    analyzed._coerce_expression = coerce_expression
    deferred._resolve_with_args = resolve_with_args


def _check(kept: Any, replaced: set[str]) -> None:
    if not isinstance(kept, visitors.ExternallyTraversible):
        return
    is_stale = any(it.question._identifying_key not in replaced for it in rows_in(kept))
    if is_stale or any(any(filters_in_options(it)) for it in visitors.iterate(kept)):
        _refuse()


def _refuse() -> NoReturn:
    raise BadArgument(
        "SQLAlchemy would keep this lambda's filter for every user: give the condition itself, as "
        "in with_loader_criteria(Chart, plan.sqlalchemy(id=Chart.id), include_aliases=True)",
        "bad_setting",
    )
