"""The one thread that carries all of a process's writes, each as a task of its event loop.

A thread for each attempt costs more CPU, under the interpreter's lock, than a burst has time for.
"""

import asyncio
import atexit
import os
import selectors
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")

# A forked child would share an epoll with its parent, and could take the parent's sockets off it.
Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class Carrier:
    def __init__(self) -> None:
        # The writes that must end before the process does, though nobody may wait for them.
        self.owed: set[object] = set()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._starting = threading.Lock()

    def call_soon(self, work: Callable[[T], None], argument: T) -> None:
        (self._loop or self._start()).call_soon_threadsafe(work, argument)

    def _start(self) -> asyncio.AbstractEventLoop:
        with self._starting:
            if not self._loop:
                loop = asyncio.SelectorEventLoop(Selector())
                threading.Thread(target=loop.run_forever, name="inforce-write", daemon=True).start()
                self._loop = loop
            return self._loop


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
    """For what blocks. Unlike an executor's, its thread never keeps the process from ending."""
    result: Future[T] = Future()

    def run() -> None:
        try:
            result.set_result(work())
        except Exception as error:
            result.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return asyncio.wrap_future(result)
