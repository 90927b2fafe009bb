"""Keeps a statement's filters for the relationships that its objects load later.

SQLAlchemy forgets a loader's `and_` when an object expires, as each does at a commit. And it gives
a lazy load no criteria that have `propagate_to_loaders=False`.
"""

import functools
from collections.abc import Callable
from typing import Any

from sqlalchemy import orm
from sqlalchemy.orm import strategies

from inforce._sqlalchemy_row import rows_in


class _Demand(orm.util.LoaderCriteriaOption):
    """Criteria that add nothing to a statement, which is thus refused unless it has its own."""

    _traverse_internals = orm.util.LoaderCriteriaOption._traverse_internals

    def get_global_criteria(self, attributes: dict[Any, Any]) -> None:
        pass


def _demanding(begin: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(begin)
    def demanding(context: Any, *arguments: Any, **keywords: Any) -> None:
        begin(context, *arguments, **keywords)
        for option in getattr(context.query, "_with_options", ()):
            if _is_left_behind(option):
                entity = option.root_entity or option.entity
                context.propagated_loader_options += (_Demand(entity, option.where_criteria),)

    return demanding


def _is_left_behind(option: Any) -> bool:
    if not isinstance(option, orm.util.LoaderCriteriaOption) or option.propagate_to_loaders:
        return False
    # That is how SQLAlchemy applies the `and_` of one relationship.
    is_of_a_loader = getattr(option, "statement_only", False)
    return not is_of_a_loader and any(True for _ in rows_in(option.where_criteria))


def _remembering(prepare: Callable[..., None]) -> Callable[..., None]:
    """The filter goes with each object whose relationship the loader fills, even an old one."""

    @functools.wraps(prepare)
    def remembering(relationship: Any, context: Any, entity: Any, path: Any, *rest: Any) -> None:
        prepare(relationship, context, entity, path, *rest)
        step = relationship._get_context_loader(context, path)
        if step and any(True for it in step._extra_criteria for _ in rows_in(it)):
            kept = {"loadopt": step, "extra_criteria": step._generate_extra_criteria(context)}

            def remember(state: Any, *_: Any) -> None:
                vars(state).setdefault("inforce_loaders", {})[relationship.key] = kept

            populators = rest[-1]
            for kind in ("new", "existing"):
                populators[kind].append((relationship.key, remember))

    return remembering


def _recalling(load: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(load)
    def recalling(loader: Any, state: Any, *arguments: Any, **keywords: Any) -> Any:
        if not getattr(keywords.get("loadopt"), "_extra_criteria", ()):
            keywords |= vars(state).get("inforce_loaders", {}).get(loader.key, {})
        return load(loader, state, *arguments, **keywords)

    return recalling


def guard_lazy_loads() -> None:
    """Call it once."""
    # Its name has an underscore from SQLAlchemy 2.1.
    lazy = vars(strategies).get("_LazyLoader") or vars(strategies)["LazyLoader"]
    wrappers: list[tuple[type, str, Callable[[Any], Any]]] = [
        (orm.QueryContext, "__init__", _demanding),
        (orm.RelationshipProperty, "create_row_processor", _remembering),
        (lazy, "_load_for_state", _recalling),
    ]
    for owner, name, wrap in wrappers:
        setattr(owner, name, wrap(getattr(owner, name)))
    # A mapper that is in use has bound the old method.
    for mapper in (it for one in orm.mapperlib._all_registries() for it in one.mappers):
        for attribute in mapper.class_manager.values():
            loader = getattr(getattr(attribute.impl, "callable_", None), "__self__", None)
            if isinstance(loader, lazy):
                attribute.impl.callable_ = loader._load_for_state
