"""A permission that is held for as long as a session lasts.

A keeper, which is an agent or a fake, watches a claim and revokes it. The keeper counts the session
as closed once it is told that the claim has ended. So it is told only when the application has left
its block and no callback is running. A callback that returns proves nothing: a socket that it has
closed may still hand the block the messages that were queued.
"""

import asyncio
import gc
import inspect
import logging
import os
import sys
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, NoReturn, Protocol
from weakref import WeakKeyDictionary

from inforce._errors import BadArgument, Denied, InforceError, NotCurrent
from inforce._native import Decision

Job = Callable[[], Coroutine[None, None, None]]

_log = logging.getLogger("inforce")
_FAILED = "on_revoke failed, so its session may still be open"

# An event loop keeps only weak references to its tasks.
_closing: set[asyncio.Task[None]] = set()

# To cancel one of these waits ends it. A thread or another task would work on after the block.
_PLAIN_WAITS = {
    wait.__code__
    for wait in (
        asyncio.sleep,
        asyncio.Event.wait,
        asyncio.Condition.wait,
        asyncio.Lock.acquire,
        asyncio.Semaphore.acquire,
        asyncio.Queue.get,
        asyncio.Queue.put,
    )
}

# Seconds between looks at a block that cannot be cancelled just now.
_LOOK_EVERY = 0.01


class Keeper(Protocol):
    def keep(self, claim: "Claim") -> None:
        """Watches the claim from now on, or raises."""

    def end(self, claim: "Claim") -> None:
        """Notes that the claim's session is over. It never blocks, and may be repeated."""


class Claim:
    """What a hold and its keeper share."""

    def __init__(
        self, keeper: Keeper, request: dict[str, Any], check: Callable[[], Decision]
    ) -> None:
        self.request = request
        self.check = check
        self.pid: int | None = None
        self.tag = 0
        self.id: str | None = None
        self.reason: str | None = None
        self.revoked = threading.Event()
        self._keeper = keeper
        self._lock = threading.Lock()
        self._start_closing: Callable[[], None] | None = None
        self._is_closing = False
        self._is_released = False

    def take(self) -> None:
        # The local check comes first, so that a hold fails exactly as a check does.
        if not self.check():
            raise Denied()
        self._keeper.keep(self)
        if self._is_released:
            self._end()

    def begin(self, start_closing: Callable[[], None] | None) -> None:
        """Lets the session begin, unless a revocation has overtaken the keeper's reply."""
        with self._lock:
            if self.reason:
                raise _revoked(self.reason, "the hold was revoked as it was taken")
            self._start_closing = start_closing

    def revoke(self, reason: str) -> None:
        with self._lock:
            if self.reason or self._is_released:
                return
            self.reason = reason
            self._is_closing = self._start_closing is not None
        self.revoked.set()
        if self._start_closing:
            self._start_closing()

    def finish_closing(self) -> None:
        with self._lock:
            self._is_closing = False
            is_over = self._is_released
        if is_over:
            self._end()

    def release(self) -> None:
        with self._lock:
            self._is_released = True
            is_over = not self._is_closing
        if is_over:
            self._end()

    def is_ours(self) -> bool:
        """A forked child hears of no revocation, and must not end its parent's hold."""
        return self.pid == os.getpid()

    def _end(self) -> None:
        if self.is_ours():
            self._keeper.end(self)


def _revoked(reason: str, message: str) -> InforceError:
    return Denied(message) if reason == "denied" else NotCurrent(message, reason)


class Hold:
    """Holds a permission inside one `with` or `async with` block. See `Cache.hold`."""

    def __init__(self, claim: Claim, on_revoke: Callable[[], object] | None) -> None:
        self._claim = claim
        self._on_revoke = on_revoke
        # The task that is inside the `async with` block, if any.
        self._task: asyncio.Task[Any] | None = None
        self._has_interrupted = False
        self._has_callback_failed = False

    def __bool__(self) -> NoReturn:
        raise TypeError("a hold is neither true nor false: enter it with `with`")

    @property
    def reason(self) -> str | None:
        """Why it was revoked, such as "denied" or "not_current". None while it stands."""
        return self._claim.reason if self._claim.is_ours() else "not_current"

    def wait(self, timeout: float | None = None) -> bool:
        """Blocks until it is revoked, or for `timeout` seconds. Returns whether it is revoked."""
        return not self._claim.is_ours() or self._claim.revoked.wait(timeout)

    def __enter__(self) -> "Hold":
        close = self._on_revoke
        if inspect.iscoroutinefunction(close):
            raise BadArgument("an async on_revoke needs `async with`", "bad_setting")
        self._adopt()
        try:
            self._claim.take()
            self._claim.begin(None if close is None else lambda: self._close_in_thread(close))
        except BaseException:
            self._claim.release()
            raise
        return self

    async def __aenter__(self) -> "Hold":
        close = self._on_revoke
        if close is None:
            raise BadArgument("`async with` needs an on_revoke", "bad_setting")
        loop = asyncio.get_running_loop()
        self._adopt()
        try:
            await asyncio.to_thread(self._claim.take)
            self._claim.begin(lambda: self._close_in_task(loop, close))
        except BaseException:
            self._claim.release()
            raise
        self._task = asyncio.current_task()
        return self

    def __exit__(self, *error: object) -> None:
        if self._claim.is_ours():
            self._claim.release()

    async def __aexit__(self, kind: object = None, *error: object) -> None:
        task, self._task = self._task, None
        self.__exit__()
        if task and self._has_interrupted:
            # A cancellation that somebody else has asked for as well must go on.
            is_wanted = sys.version_info >= (3, 11) and task.uncancel() > 0
            if kind is asyncio.CancelledError and not is_wanted:
                raise _revoked(self.reason or "denied", "the hold was revoked") from None

    def _interrupt(self) -> None:
        # To end the block after a failed callback would confirm a session whose socket may be open.
        if self._task is None or self._task.done() or self._has_callback_failed:
            return
        if _is_in_plain_wait(self._task):
            self._has_interrupted = self._task.cancel()
        else:
            self._task.get_loop().call_later(_LOOK_EVERY, self._interrupt)

    def _adopt(self) -> None:
        if self._claim.pid is not None:
            raise BadArgument("a hold can be entered only once", "bad_setting")
        self._claim.pid = os.getpid()

    def _close_in_thread(self, close: Callable[[], object]) -> None:
        def run() -> None:
            try:
                if inspect.isawaitable(close()):
                    raise TypeError("an on_revoke that must be awaited needs `async with`")
            except Exception:
                _log.exception(_FAILED)
            finally:
                self._claim.finish_closing()

        try:
            threading.Thread(target=run, name="inforce-on-revoke", daemon=True).start()
        except RuntimeError:
            # With no thread to be had, a late close is better than none.
            run()

    def _close_in_task(self, loop: asyncio.AbstractEventLoop, close: Callable[[], object]) -> None:
        async def run() -> None:
            half_its_time = self._claim.request["close_within_ms"] / 2000
            loop.call_later(half_its_time, self._interrupt)
            try:
                if inspect.isawaitable(closing := close()):
                    await closing
            except Exception:
                self._has_callback_failed = True
                _log.exception(_FAILED)
            finally:
                self._claim.finish_closing()

        _start_soon(loop, run)


def _is_in_plain_wait(task: asyncio.Task[Any]) -> bool:
    """Follows what the task awaits, down to the innermost coroutine."""
    awaited: object = task.get_coro()
    while awaited is not None:
        if inspect.iscoroutine(awaited):
            if awaited.cr_code in _PLAIN_WAITS:
                return True
            awaited = awaited.cr_await
        else:
            # A step of an `async for` has no attribute that names its generator.
            generators = filter(inspect.isasyncgen, gc.get_referents(awaited))
            awaited = next((it.ag_await for it in generators), None)
    return False


def _start_soon(loop: asyncio.AbstractEventLoop, job: Job) -> None:
    """Wakes the loop once for a whole burst, since each waking hands the GIL over."""
    backlog = _backlogs.get(loop) or _backlogs.setdefault(loop, _Backlog())
    backlog.jobs.append(job)
    if not backlog.is_announced:
        backlog.is_announced = True
        # A loop that is closed runs nothing, so the hold stays unconfirmed.
        with suppress(RuntimeError):
            loop.call_soon_threadsafe(backlog.start)


class _Backlog:
    def __init__(self) -> None:
        self.jobs: deque[Job] = deque()
        self.is_announced = False

    def start(self) -> None:
        self.is_announced = False
        while self.jobs:
            _closing.add(task := asyncio.create_task(self.jobs.popleft()()))
            task.add_done_callback(_closing.discard)


_backlogs: WeakKeyDictionary[asyncio.AbstractEventLoop, _Backlog] = WeakKeyDictionary()
