"""A worker's handle on its server's cache."""

import asyncio
import json
import math
import os
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TypeVar

from inforce._agent import Agent
from inforce._errors import BadArgument, NotCurrent
from inforce._hold import Claim, Hold, Keeper
from inforce._json import encode
from inforce._native import Attempts, Decision, Handle
from inforce._plan import Link, Parent, Plan
from inforce._round_trip import round_trip
from inforce._truth import Decisions, must_await

Question = tuple[str, str, str]
Links = Mapping[str, str | Sequence[str] | None]
Path = str | os.PathLike[str]
T = TypeVar("T")

# A store, its model, and the JSON of a context and contextual tuples.
Scope = tuple[str | None, str | None, bytes]

# A wait of the caller's choice polls from Python, so that a signal or a cancellation can end it.
POLL_INTERVAL = 0.002

# The ways of waiting, numbered as in inforce.h.
GRACE, NO_WAIT, NON_BLOCKING, POLLING = 0, 2**32 - 1, 2**32 - 2, 2**32 - 3


class Cache:
    """Answers checks. One handle serves every thread, and keeps working after a fork.

    If the cache refuses, a check asks the fallback agents, and then waits for a lease that has only
    just lapsed. Other threads run meanwhile, but an event loop needs `check_async`.

    Every check takes `at_least`, the token of a write that the answer must reflect, and `wait`,
    the seconds for which to keep trying before it raises `NotCurrent`. With 0 it does not wait.
    Where no clock is trusted, every check makes a round trip, which does not count as waiting.
    The checks of a handle from `for_request` share one.
    """

    __slots__ = ("_handle", "_keeper", "_scope")

    def __init__(
        self, handle: Handle, keeper: Keeper | None = None, scope: Scope = (None, None, b"{}")
    ) -> None:
        self._handle = handle
        self._keeper = keeper
        self._scope = scope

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
        handle = Handle(path, grace_ms, fallback, token, ca_file, timeout_ms, decision_log)
        return cls(handle, Agent(os.fsdecode(path)) if path and os.name == "posix" else None)

    def for_request(self) -> "Cache":
        """The same handle for one request. Call it when the request arrives. It never blocks.

        Where no clock is trusted, this begins one round trip for all the checks and plans of the
        new handle, and of those made from it. They reflect every write that was acknowledged
        before this call. After 1 s, each makes its own again.
        """
        return Cache(self._handle.for_request(), self._keeper, self._scope)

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
        given = encode({"context": dict(context or {}), "contextual_tuples": tuples})
        return Cache(self._handle.store(store, model, given), self._keeper, (store, model, given))

    def check(
        self,
        subject: str,
        action: str,
        resource: str,
        *,
        links: Links | None = None,
        parents: Sequence[str] | None = None,
        at_least: str | None = None,
        wait: float | None = None,
    ) -> Decision:
        """May `subject` do `action` on `resource`? The decision is true only if so.

        In a store, `links` say what the resource's row does, as in {"ward": "ward:4"}. None is no
        user, and a key such as "patient:9#ward" speaks of another object. For grants, `parents`
        count besides the stored ones.
        """
        handle = self._handle
        if links is not None or parents is not None:
            handle = self._about(resource, links, parents)
        if wait is None:
            return handle.check(subject, action, resource, at_least, GRACE, None)
        return _waiting(wait, handle.check, subject, action, resource, at_least)

    def check_many(
        self,
        questions: Iterable[Question],
        *,
        links: Links | None = None,
        at_least: str | None = None,
        wait: float | None = None,
    ) -> list[Decision]:
        """A decision for each (subject, action, resource), all at one position.

        The list has no truth value: test each decision, or use `all` or `any`. Each key of `links`
        names its object, as in "chart:17#ward".
        """
        handle = self._about("", links, None)
        if wait is None:
            return Decisions(handle.check_many(list(questions), at_least, GRACE, None))
        return Decisions(_waiting(wait, handle.check_many, list(questions), at_least))

    def plan(
        self,
        subject: str,
        action: str,
        type: str,
        *,
        columns: Mapping[str, Link | Parent] | None = None,
        at_least: str | None = None,
        wait: float | None = None,
    ) -> Plan:
        """On which rows of `type` may `subject` do `action`? It is as current as a check.

        `columns` are those in which the rows name other objects. For grants, `type` is the prefix
        that makes a resource of a row's id, such as "chart/".
        """
        question = _plan_question(subject, action, type, columns)
        if wait is None:
            return Plan(self._handle.plan(question, at_least, GRACE, None), question)
        return Plan(_waiting(wait, self._handle.plan, question, at_least), question)

    def hold(
        self,
        subject: str,
        action: str,
        resource: str,
        *,
        on_revoke: Callable[[], object] | None = None,
        close_within: float = 0.25,
        links: Links | None = None,
        parents: Sequence[str] | None = None,
        at_least: str | None = None,
    ) -> Hold:
        """Holds a permission inside a `with` or `async with` block, which is a session.

        Entering raises `Denied`, or what a check would. If the permission is taken away,
        `on_revoke` must make the block end. It runs in a thread of its own, or under `async with`
        in a task, where its result is awaited. Without it, the block must watch `Hold.wait`.
        The revoking write waits up to `close_within` seconds for the block to end. After half of
        that, an `async with` block is cancelled when it awaits asyncio's sleep, or one of its
        events, locks or queues, and raises `Denied` or `NotCurrent`.
        """
        if self._keeper is None:
            raise BadArgument("a hold needs the path of a local cache", "bad_setting")
        if not 0 <= close_within <= 1:
            raise BadArgument("close_within must be from 0 to 1 s", "bad_setting")
        if not (on_revoke is None or callable(on_revoke)):
            raise BadArgument("on_revoke must be a function", "bad_setting")
        ask = self._about(resource, links, parents).check
        store, model, given = self._scope
        request = json.loads(given)
        request.update(subject=subject, action=action, resource=resource, store=store, model=model)
        request.update(links=dict(links or {}), parents=list(parents or ()), at_least=at_least)
        request.update(close_within_ms=_milliseconds(close_within))

        def check() -> Decision:
            return ask(subject, action, resource, at_least, GRACE, None)

        return Hold(Claim(self._keeper, request, check), on_revoke)

    @must_await
    async def check_async(
        self,
        subject: str,
        action: str,
        resource: str,
        *,
        links: Links | None = None,
        parents: Sequence[str] | None = None,
        at_least: str | None = None,
        wait: float | None = None,
    ) -> Decision:
        """`check`, without ever blocking the event loop."""
        ask = self._about(resource, links, parents).check_many
        return (await self._waiting_async(wait, ask, [(subject, action, resource)], at_least))[0]

    @must_await
    async def check_many_async(
        self,
        questions: Iterable[Question],
        *,
        links: Links | None = None,
        at_least: str | None = None,
        wait: float | None = None,
    ) -> list[Decision]:
        """`check_many`, without ever blocking the event loop."""
        ask = self._about("", links, None).check_many
        return Decisions(await self._waiting_async(wait, ask, list(questions), at_least))

    @must_await
    async def plan_async(
        self,
        subject: str,
        action: str,
        type: str,
        *,
        columns: Mapping[str, Link | Parent] | None = None,
        at_least: str | None = None,
        wait: float | None = None,
    ) -> Plan:
        """`plan`, which works on the event loop, but never waits there."""
        question = _plan_question(subject, action, type, columns)
        planned = await self._waiting_async(wait, self._handle.plan, question, at_least)
        return Plan(planned, question)

    def _about(self, resource: str, links: Links | None, parents: Sequence[str] | None) -> Handle:
        if links is None and parents is None:
            return self._handle
        return self._handle.about(
            resource, encode({"links": dict(links or {}), "parents": parents})
        )

    async def _waiting_async(
        self, wait: float | None, call: Callable[..., T], *arguments: object
    ) -> T:
        attempts = Attempts()

        def ask(wait_ms: int) -> T:
            return call(*arguments, wait_ms, attempts)

        deadline = time.monotonic() + wait if wait else 0
        while True:
            try:
                return ask(NON_BLOCKING)
            except NotCurrent as refusal:
                if refusal.reason != "unconfirmed":
                    break
            await round_trip(self._handle, attempts)
        while time.monotonic() < deadline:
            try:
                return await asyncio.to_thread(ask, POLLING)
            except NotCurrent:
                await asyncio.sleep(POLL_INTERVAL)
        return await asyncio.to_thread(ask, GRACE if wait is None else NO_WAIT)


def _plan_question(
    subject: str, action: str, type: str, columns: Mapping[str, Link | Parent] | None
) -> bytes:
    spelled = {name: vars(column) for name, column in (columns or {}).items()}
    return encode({"subject": subject, "action": action, "type": type, "columns": spelled})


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
