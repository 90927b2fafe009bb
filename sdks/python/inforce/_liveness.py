"""Tells a silent node from a busy one, for all of a client's writes at once.

A node is silent if it answers neither a write nor a probe, while another node answers a probe.
If no node does, then the fault is more likely the client's or its network's.
"""

import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import TypeVar

PROBE_AFTER = 0.1

# A probe gets about 150 ms. They are counted in ticks, so that a stall of the client's own, which
# holds up the probe too, uses only one.
PROBE_TICKS = 10
TICK = 0.014

# An attempt is given this many times its timeout while its node answers other writes. No longer,
# because its own connection may have broken.
PATIENCE = 4

# The slowest upload that a node accepts.
MIN_BYTES_PER_SECOND = 64 << 10

T = TypeVar("T")

# Asks a node for a sign of life, and says whether it gave one.
Probe = Callable[[], bool]


class Upload:
    """A request that may still be on its way. No reply can come before its end."""

    def __init__(self, size: int) -> None:
        self.seconds = size // MIN_BYTES_PER_SECOND
        self.is_over = False
        # When its node last answered a probe. The attempt's timeout starts again from then.
        self.answered_at = -math.inf

    def close(self) -> None:
        self.is_over = True


class Liveness:
    """Of one node. The `others` are in the order in which the client would try them."""

    def __init__(self, node: Probe, others: list[Probe]) -> None:
        self._node = node
        self._others = others
        self._heard_at = self._probed_at = self._silent_at = -math.inf
        self._lock = threading.Lock()
        self._checking: Future[None] | None = None

    def heard(self) -> None:
        """Notes a reply of any kind."""
        self._heard_at = time.monotonic()

    def is_silent(self, sent_at: float) -> bool:
        """Whether the node has been found silent since a request was sent to it."""
        return self._silent_at > max(sent_at, self._heard_at)

    def time_left(self, sent_at: float, timeout: float) -> float:
        """How much longer to wait for a reply. The timeout starts again at every other reply."""
        due = min(max(sent_at, self._heard_at) + timeout, sent_at + PATIENCE * timeout)
        return due - time.monotonic()

    def check(self) -> Future[None]:
        """Starts a check unless one is under way. The future is done when that ends."""
        with self._lock:
            if self._checking is None or self._checking.done():
                self._checking = in_background(self._probe_unless_heard)
            return self._checking

    def follow(self, upload: Upload) -> None:
        """Probes once a second while `upload` may be under way."""

        def probe() -> None:
            for _ in range(upload.seconds):
                time.sleep(1)
                if upload.is_over:
                    return
                if self._node():
                    upload.answered_at = time.monotonic()

        if upload.seconds:
            in_background(probe)

    def _probe_unless_heard(self) -> None:
        since = self._heard_at
        time.sleep(max(0, max(since, self._probed_at) + PROBE_AFTER - time.monotonic()))
        if self._heard_at > since:
            return
        is_silent = not _answers(self._node) and any(map(_answers, self._others))
        self._probed_at = time.monotonic()
        self._silent_at = self._probed_at if is_silent and self._heard_at == since else -math.inf


def _answers(probe: Probe) -> bool:
    answer = in_background(probe)
    return any(wait([answer], TICK).done for _ in range(PROBE_TICKS)) and answer.result()


def in_background(work: Callable[[], T]) -> Future[T]:
    """Unlike an executor's, its thread never keeps the process from ending."""
    result: Future[T] = Future()

    def run() -> None:
        try:
            result.set_result(work())
        except Exception as error:
            result.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return result
