"""The fake's holds, which are all checked again after each change."""

import threading
import time
from collections.abc import Callable
from typing import TypeVar

from inforce._errors import InforceError, NotCurrent
from inforce._hold import Claim
from inforce._receipt import Holds

T = TypeVar("T")


class FakeKeeper:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._ends: dict[Claim, threading.Event] = {}
        self._standing: set[Claim] = set()

    def keep(self, claim: Claim) -> None:
        with self._lock:
            if reason := _objection(claim):
                claim.revoke(reason)
            else:
                self._ends[claim] = threading.Event()
                self._standing.add(claim)

    def end(self, claim: Claim) -> None:
        self._standing.discard(claim)
        if end := self._ends.pop(claim, None):
            end.set()

    def has_holds(self) -> bool:
        return bool(self._standing)

    def apply(self, change: Callable[[], T]) -> tuple[T, Holds]:
        """Makes the change, and waits for the sessions that it takes away."""
        with self._lock:
            result = change()
            revoked = {it: why for it in self._standing.copy() if (why := _objection(it))}
            self._standing.difference_update(revoked)
        for claim, reason in revoked.items():
            claim.revoke(reason)
        began = time.monotonic()
        closed = 0
        for claim in sorted(revoked, key=lambda it: it.request["close_within_ms"]):
            deadline = began + claim.request["close_within_ms"] / 1000
            end = self._ends.get(claim)
            closed += end is None or end.wait(deadline - time.monotonic())
        return result, Holds(closed, len(revoked) - closed)


def _objection(claim: Claim) -> str | None:
    try:
        return None if claim.check() else "denied"
    except NotCurrent:
        return "not_current"
    except InforceError:
        return "unanswerable"
