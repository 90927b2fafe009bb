"""Tells a column whose value in the database may not be the one that the application reads."""

from collections.abc import Iterable


def converts(kind: object, library: str, hooks: Iterable[str]) -> bool:
    """Whether a class of `kind` that is not the `library`'s own defines one of the `hooks`."""
    foreign = [it for it in type(kind).__mro__ if it.__module__.partition(".")[0] != library]
    return any(hook in vars(it) for hook in hooks for it in foreign)
