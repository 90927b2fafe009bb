"""A worker's handle on its server's cache."""

import asyncio
import json
import math
import os
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TypeVar

from inforce._errors import NotCurrent
from inforce._native import Attempts, Decision, Handle
from inforce._truth import Decisions, must_await

Question = tuple[str, str, str]
Path = str | os.PathLike[str]
T = TypeVar("T")

# A wait of the caller's choice polls from Python, so that a signal or a cancellation can end it.
POLL_INTERVAL = 0.002

# How soon a check notices the end of its round trip, if the loop's executor is busy.
ROUND_TRIP_POLL = 0.01

# On each event loop, one thread waits for the round trips of all checks.
_round_trips: dict[asyncio.AbstractEventLoop, asyncio.Future[None]] = {}

# The ways of waiting, numbered as in inforce.h.
GRACE, NO_WAIT, NON_BLOCKING, POLLING = 0, 2**32 - 1, 2**32 - 2, 2**32 - 3


class Cache:
    """Answers checks. One handle serves every thread, and keeps working after a fork.

    If the cache refuses, a check asks the fallback agents, and then waits for a lease that has only
    just lapsed. Other threads run meanwhile, but an event loop needs `check_async`.

    Every check takes `at_least`, the token of a write that the answer must reflect, and `wait`,
    the seconds for which to keep trying before it raises `NotCurrent`. With 0 it does not wait.
    Where no clock is trusted, every check makes a round trip, which does not count as waiting.
    """

    __slots__ = ("_handle",)

    def __init__(self, handle: Handle) -> None:
        self._handle = handle

    @classmethod
    def open(
        cls,
        path: Path | None = None,
        *,
        grace: float | None = None,
        fallback: Sequence[str] = (),
        token: str | None = None,
        ca_file: Path | None = None,
        timeout: float | None = None,
        decision_log: Path | None = None,
    ) -> "Cache":
        """Checks are refused until an agent keeps a cache at `path`, and follow its restarts.

        They wait for a renewal until `grace` seconds after a lapse, by default 1. `fallback`
        lists agents to ask first: https, except on loopback. Each is sent the bearer `token`, is
        verified against `ca_file` or the system's authorities, and may take `timeout` seconds, by
        default 0.25. With no `path`, they answer every check.

        Every check is recorded in the directory `decision_log`, by default $INFORCE_DECISION_LOG.
        """
        grace_ms = 0 if grace is None else _milliseconds(grace) or NO_WAIT
        files = (path, ca_file, decision_log)
        path, ca_file, decision_log = (None if it is None else os.fspath(it) for it in files)
        timeout_ms = _milliseconds(timeout or 0)
        return cls(Handle(path, grace_ms, fallback, token, ca_file, timeout_ms, decision_log))

    def store(
        self,
        store: str,
        *,
        model: str | None = None,
        context: Mapping[str, object] | None = None,
        contextual_tuples: Iterable[Mapping[str, object]] = (),
    ) -> "Cache":
        """A handle on the same cache, whose questions are a user, a relation and an object.

        `store` is a name or an id. Its newest model answers, unless `model` pins one by its id.
        Each check looks the two up, and raises `Unanswerable` if one is not there.

        `context` has values for the parameters of conditions. Each of `contextual_tuples` has a
        "user", a "relation", an "object" and maybe a "condition", and counts for this handle alone.
        """
        tuples = [dict(it) for it in contextual_tuples]
        given = json.dumps(
            {"context": dict(context or {}), "contextual_tuples": tuples}, ensure_ascii=False
        )
        # Escaped, two lone surrogates in a row would be read as one character of another name.
        return Cache(self._handle.store(store, model, given.encode(errors="surrogatepass")))

    def check(
        self,
        subject: str,
        action: str,
        resource: str,
        *,
        at_least: str | None = None,
        wait: float | None = None,
    ) -> Decision:
        """May `subject` do `action` on `resource`? The decision is true only if so."""
        if wait is None:
            return self._handle.check(subject, action, resource, at_least, GRACE, None)
        return _waiting(wait, self._handle.check, subject, action, resource, at_least)

    def check_many(
        self,
        questions: Iterable[Question],
        *,
        at_least: str | None = None,
        wait: float | None = None,
    ) -> list[Decision]:
        """A decision for each (subject, action, resource), all at one position.

        The list has no truth value: test each decision, or use `all` or `any`.
        """
        if wait is None:
            return Decisions(self._handle.check_many(list(questions), at_least, GRACE, None))
        return Decisions(_waiting(wait, self._handle.check_many, list(questions), at_least))

    @must_await
    async def check_async(
        self,
        subject: str,
        action: str,
        resource: str,
        *,
        at_least: str | None = None,
        wait: float | None = None,
    ) -> Decision:
        """`check`, without ever blocking the event loop."""
        question = (subject, action, resource)
        return (await self._ask_async([question], at_least, wait))[0]

    @must_await
    async def check_many_async(
        self,
        questions: Iterable[Question],
        *,
        at_least: str | None = None,
        wait: float | None = None,
    ) -> list[Decision]:
        """`check_many`, without ever blocking the event loop."""
        return Decisions(await self._ask_async(list(questions), at_least, wait))

    async def _ask_async(
        self, questions: list[Question], at_least: str | None, wait: float | None
    ) -> list[Decision]:
        attempts = Attempts()

        def ask(wait_ms: int) -> list[Decision]:
            return self._handle.check_many(questions, at_least, wait_ms, attempts)

        deadline = time.monotonic() + wait if wait else 0
        while True:
            try:
                return ask(NON_BLOCKING)
            except NotCurrent as refusal:
                if refusal.reason != "unconfirmed":
                    break
            await asyncio.wait([self._round_trip(attempts)], timeout=ROUND_TRIP_POLL)
        while time.monotonic() < deadline:
            try:
                return await asyncio.to_thread(ask, POLLING)
            except NotCurrent:
                await asyncio.sleep(POLL_INTERVAL)
        return await asyncio.to_thread(ask, GRACE if wait is None else NO_WAIT)

    def _round_trip(self, attempts: Attempts) -> asyncio.Future[None]:
        if (loop := asyncio.get_running_loop()) not in _round_trips:
            job = loop.run_in_executor(None, self._handle.await_round_trip, attempts.copy())
            job.add_done_callback(lambda _: _round_trips.pop(loop))
            _round_trips[loop] = job
        return _round_trips[loop]


def _waiting(wait: float, ask: Callable[..., T], *arguments: object) -> T:
    attempts = Attempts()
    deadline = time.monotonic() + wait
    while time.monotonic() < deadline:
        try:
            return ask(*arguments, POLLING, attempts)
        except NotCurrent:
            time.sleep(POLL_INTERVAL)
    return ask(*arguments, NO_WAIT, attempts)


def _milliseconds(seconds: float) -> int:
    return math.ceil(seconds * 1000)
