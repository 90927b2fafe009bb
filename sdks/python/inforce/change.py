"""The changes that `Admin.write` can make.

Making a change that is already so is harmless, but a new store or model is always a new one.
"""

from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Literal

Change = dict[str, object]


def grant(subject: str, action: str, resource: str, expires_at: datetime | None = None) -> Change:
    """Lets `subject` do `action` on `resource`, until `expires_at`, which needs a time zone."""
    expiry = {"expires_at": expires_at.isoformat()} if expires_at else {}
    return {"op": "grant", "subject": subject, "action": action, "resource": resource, **expiry}


def revoke(subject: str, action: str, resource: str) -> Change:
    """Takes exactly that grant away."""
    return {"op": "revoke", "subject": subject, "action": action, "resource": resource}


def revoke_all(subject: str) -> Change:
    """Removes every grant and membership of `subject`."""
    return {"op": "revoke_all", "subject": subject}


def suspend(subject: str) -> Change:
    """Locks `subject` and all its members out, whatever they hold."""
    return {"op": "suspend", "subject": subject}


def resume(subject: str) -> Change:
    """Lifts a suspension."""
    return {"op": "resume", "subject": subject}


def join(subject: str, group: str) -> Change:
    """Makes `subject` a member of `group`."""
    return {"op": "join", "subject": subject, "group": group}


def leave(subject: str, group: str) -> Change:
    """Ends that membership."""
    return {"op": "leave", "subject": subject, "group": group}


def define_role(role: str, actions: Sequence[str]) -> Change:
    """Makes `role` stand for exactly `actions`."""
    return {"op": "define_role", "role": role, "actions": actions}


def set_parent(resource: str, parent: str) -> Change:
    """Puts `resource` under `parent`, so that grants on the parent reach it."""
    return {"op": "set_parent", "resource": resource, "parent": parent}


def unset_parent(resource: str, parent: str) -> Change:
    """Takes `resource` out from under `parent`."""
    return {"op": "unset_parent", "resource": resource, "parent": parent}


def create_store(name: str) -> Change:
    """Makes a store, whose id is the receipt's `created`. This must be the only change."""
    return {"op": "create_store", "name": name}


def delete_store(store: str) -> Change:
    """Removes a store, with its models and tuples. This must be the only change."""
    return {"op": "delete_store", "store": store}


def write_model(store: str, definition: Mapping[str, object]) -> Change:
    """Makes OpenFGA's JSON the newest model, whose id is `created`. Must be the only change."""
    return {"op": "write_model", "store": store, "definition": dict(definition)}


def retire_model(store: str, model: str) -> Change:
    """Makes checks that pin this older model fail. This must be the only change."""
    return {"op": "retire_model", "store": store, "model": model}


def supply(store: str, relation: str) -> Change:
    """Has checks bring the tuples of a relation such as "chart#ward". Must be the only change."""
    return {"op": "supply", "store": store, "relation": relation}


def unsupply(store: str, relation: str) -> Change:
    """Keeps them in the store again. This must be the only change."""
    return {"op": "unsupply", "store": store, "relation": relation}


def write_tuple(
    store: str, user: str, relation: str, object: str, expires_at: datetime | None = None
) -> Change:
    """Gives `user` the `relation` on `object`, until `expires_at`, which needs a time zone."""
    expiry = {"expires_at": expires_at.isoformat()} if expires_at else {}
    names = {"store": store, "user": user, "relation": relation, "object": object}
    return {"op": "write_tuple", **names, **expiry}


def delete_tuple(store: str, user: str, relation: str, object: str) -> Change:
    """Removes exactly that tuple."""
    names = {"store": store, "user": user, "relation": relation, "object": object}
    return {"op": "delete_tuple", **names}


def when(write: Change, condition: str, context: Mapping[str, object] | None = None) -> Change:
    """A `write_tuple` whose tuple counts only while `condition` holds, given `context`."""
    return {**write, "condition": {"name": condition, "context": dict(context or {})}}


def with_old_condition(write: Change, rule: Literal["keep", "replace", "remove"]) -> Change:
    """A `write_tuple` with a rule for the condition of a tuple that exists already.

    By default a write may replace it, but not remove it. Under "keep", nothing may differ.
    """
    return {**write, "old_condition": rule}
