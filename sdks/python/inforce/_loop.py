"""The one thread that carries all of a process's writes, each as a task of its event loop.

A thread for each attempt costs more CPU, under the interpreter's lock, than a burst has time for.
"""

import _thread
import asyncio
import atexit
import os
import select
import selectors
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue
from types import ModuleType
from typing import Any, Generic, TypeVar

T = TypeVar("T")

# A forked child would share an epoll with its parent, and could take the parent's sockets off it.
Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class Carrier:
    def __init__(self) -> None:
        # The writes that must end before the process does, though nobody may wait for them.
        self.owed: set[object] = set()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._starting = threading.Lock()
        self._spare: Carrier | None = None

    def for_waiting(self) -> "Carrier":
        """A finalizer can run on any thread, and the loop's own cannot wait for the loop."""
        with suppress(RuntimeError):
            if asyncio.get_running_loop() is self._loop:
                self._spare = self._spare or Carrier()
                return self._spare
        return self

    def call_soon(self, work: Callable[[T], None], argument: T) -> None:
        (self._loop or self._start()).call_soon_threadsafe(work, argument)

    def _start(self) -> asyncio.AbstractEventLoop:
        with self._starting:
            if not self._loop:
                loop = asyncio.SelectorEventLoop(_UnpatchedPoll() if _is_green() else Selector())
                _start_thread(loop.run_forever, "inforce-write")
                self._loop = loop
            return self._loop


def _patcher() -> Callable[[str, str], Any] | None:
    """What finds the originals, if gevent or eventlet has patched the standard library."""
    if (gevent := sys.modules.get("gevent.monkey")) and gevent.is_anything_patched():
        return lambda module, name: gevent.get_original(module, name)
    if (eventlet := sys.modules.get("eventlet.patcher")) and eventlet.already_patched:
        return lambda module, name: getattr(eventlet.original(module), name)
    return None


def _is_green() -> bool:
    return _patcher() is not None


def unpatched(module: ModuleType, name: str) -> Any:
    """A thread that is switching between greenlets when the interpreter ends aborts the process."""
    original = _patcher()
    return original(module.__name__, name) if original else getattr(module, name)


def _start_thread(run: Callable[[], None], name: str) -> None:
    """A greenlet's loop would count as the application's, and would go on running in a fork."""
    if _is_green():
        unpatched(_thread, "start_new_thread")(run, ())
    else:
        threading.Thread(target=run, name=name, daemon=True).start()


class _UnpatchedPoll(selectors.SelectSelector):
    """No file is watched in both directions at once."""

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        poll = unpatched(select, "poll")()
        reads, writes = unpatched(select, "POLLIN"), unpatched(select, "POLLOUT")
        keys = self.get_map()
        for key in keys.values():
            poll.register(key.fd, reads if key.events == selectors.EVENT_READ else writes)
        ready = poll.poll(None if timeout is None else max(0, timeout) * 1000)
        return [(keys[file], keys[file].events) for file, _ in ready]


class Handover(Generic[T]):
    """Takes one result from the loop's thread to a thread or a greenlet that waits for it."""

    def __init__(self) -> None:
        self._queue: SimpleQueue[T] | None = None if _is_green() else SimpleQueue()
        self._results: list[T] = []

    def put(self, result: T) -> None:
        (self._queue.put if self._queue else self._results.append)(result)

    def get(self, deadline: float) -> T:
        """The result comes by the `deadline`, or soon after."""
        if self._queue:
            return self._queue.get()
        # Another thread cannot safely wake a greenlet. The pauses grow, to keep a burst cheap.
        began = time.monotonic()
        while not self._results:
            now = time.monotonic()
            time.sleep(0.001 + min((now - began) / 4, abs(deadline - now)))
        return self._results[0]


# By pid, since a fork does not copy the thread, and a server that forks in C may run no hook.
_carriers: dict[int, Carrier] = {}
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_carriers.clear)


def carrier() -> Carrier:
    """This process's."""
    return _carriers.get(pid := os.getpid()) or _carriers.setdefault(pid, Carrier())


@atexit.register
def _wait_for_what_is_owed() -> None:
    while (own := _carriers.get(os.getpid())) and own.owed:
        time.sleep(0.01)


def in_background(work: Callable[[], T]) -> asyncio.Future[T]:
    """For what blocks. Unlike an executor's, its thread never keeps the process from ending.

    The result must not be cancelled.
    """
    loop = asyncio.get_running_loop()
    result: asyncio.Future[T] = loop.create_future()

    def run() -> None:
        try:
            loop.call_soon_threadsafe(result.set_result, work())
        except Exception as error:
            loop.call_soon_threadsafe(result.set_exception, error)

    _start_thread(run, "inforce-lookup")
    return result
