"""A worker's handle on its server's cache."""

import asyncio
import os
import time
from collections.abc import Callable, Iterable
from typing import TypeVar

from inforce._errors import NotCurrent
from inforce._native import Decision, Handle

Question = tuple[str, str, str]
T = TypeVar("T")

# A waiting check polls: workers cannot write to the cache, so they cannot ask to be woken.
POLL_INTERVAL = 0.002


class Cache:
    """Answers checks. One handle serves every thread, and keeps working after a fork.

    Every check takes `at_least`, the token of a write that the answer must reflect, and `wait`,
    the seconds for which to keep trying before it raises `NotCurrent`.
    """

    __slots__ = ("_handle",)

    def __init__(self, handle: Handle) -> None:
        self._handle = handle

    @classmethod
    def open(cls, path: str | os.PathLike[str]) -> "Cache":
        """Checks are refused until an agent keeps a cache at `path`, and follow its restarts."""
        return cls(Handle(os.fspath(path)))

    def check(
        self,
        subject: str,
        action: str,
        resource: str,
        *,
        at_least: str | None = None,
        wait: float = 0,
    ) -> Decision:
        """May `subject` do `action` on `resource`? The decision is true only if so."""
        if wait:
            return _waiting(wait, self._handle.check, subject, action, resource, at_least)
        return self._handle.check(subject, action, resource, at_least)

    def check_many(
        self, questions: Iterable[Question], *, at_least: str | None = None, wait: float = 0
    ) -> list[Decision]:
        """A decision for each (subject, action, resource), all at one position."""
        return _waiting(wait, self._handle.check_many, list(questions), at_least)

    async def check_async(
        self, subject: str, action: str, resource: str, *, at_least: str | None = None, wait: float
    ) -> Decision:
        """`check`, waiting without blocking the event loop. With no wait, just call `check`."""
        question = (subject, action, resource)
        return (await self.check_many_async([question], at_least=at_least, wait=wait))[0]

    async def check_many_async(
        self, questions: Iterable[Question], *, at_least: str | None = None, wait: float
    ) -> list[Decision]:
        """`check_many`, waiting without blocking the event loop."""
        questions, deadline = list(questions), time.monotonic() + wait
        while time.monotonic() < deadline:
            try:
                return self._handle.check_many(questions, at_least)
            except NotCurrent:
                await asyncio.sleep(POLL_INTERVAL)
        return self._handle.check_many(questions, at_least)


def _waiting(wait: float, ask: Callable[..., T], *arguments: object) -> T:
    deadline = time.monotonic() + wait
    while time.monotonic() < deadline:
        try:
            return ask(*arguments)
        except NotCurrent:
            time.sleep(POLL_INTERVAL)
    return ask(*arguments)
