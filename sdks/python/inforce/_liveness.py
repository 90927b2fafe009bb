"""Tells a silent node from a busy one, for all of a client's writes at once.

A node is silent if it answers neither a write nor a probe, while another node answers a probe.
If no node does, then the fault is more likely the client's or its network's.
"""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine
from typing import Any

PROBE_AFTER = 0.1

# A probe gets about 150 ms. They are counted in ticks, so that a stall of the client's own, which
# holds up the probe too, uses only one.
PROBE_TICKS = 10
TICK = 0.014

# Another node's probe gets about 1.4 s, since that node may be distant, or the client slow.
WITNESS_TICKS = 100

# An attempt is given this many times its timeout while its node answers other writes. No longer,
# because its own connection may have broken.
PATIENCE = 4

# The slowest upload that a node accepts.
MIN_BYTES_PER_SECOND = 64 << 10

# During an upload a probe may queue behind it, so it gets about 3 s.
UPLOAD_PROBE_TICKS = 200

# Asks a node for a sign of life, and says whether it gave one.
Probe = Callable[[], Coroutine[Any, Any, bool]]


class Upload:
    """A request that may still be on its way. No reply can come before its end."""

    def __init__(self, size: int, node: Probe) -> None:
        # When its node last answered a probe. The attempt's timeout starts again from then.
        self.answered_at = -math.inf
        seconds = size // MIN_BYTES_PER_SECOND
        self._following = asyncio.create_task(self._follow(seconds, node)) if seconds else None

    def close(self) -> None:
        if self._following:
            self._following.cancel()

    async def _follow(self, seconds: int, node: Probe) -> None:
        for _ in range(seconds):
            await asyncio.sleep(1)
            if await _answers(node, UPLOAD_PROBE_TICKS):
                self.answered_at = time.monotonic()


class Liveness:
    """Of one node. The `others` are in the order in which the client would try them."""

    def __init__(self, node: Probe, others: list[Probe], on_silence: Callable[[], None]) -> None:
        self._node = node
        self._others = others
        self._on_silence = on_silence
        self._heard_at = self._probed_at = self._silent_at = -math.inf
        self._checking: asyncio.Task[None] | None = None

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

    def check(self) -> None:
        """Starts a check unless one is under way."""
        if self._checking is None or self._checking.done():
            self._checking = asyncio.create_task(self._probe_unless_heard())

    async def _probe_unless_heard(self) -> None:
        since = self._heard_at
        await asyncio.sleep(max(since, self._probed_at) + PROBE_AFTER - time.monotonic())
        if self._heard_at > since:
            return
        is_silent = await self._only_others_answer() and self._heard_at == since
        self._probed_at = time.monotonic()
        self._silent_at = self._probed_at if is_silent else -math.inf
        if is_silent:
            self._on_silence()

    async def _only_others_answer(self) -> bool:
        """The node's probe stays open until another has answered, and longer if that was late."""
        since = self._heard_at
        reply = asyncio.create_task(self._node())
        witnesses: list[asyncio.Task[bool]] = []
        last_tick = PROBE_TICKS * len(self._others) + WITNESS_TICKS
        is_witnessed = False
        tick = 0
        while tick < last_tick and not _has_answered(reply) and self._heard_at == since:
            await asyncio.sleep(TICK)
            tick += 1
            for nth, witness in enumerate(witnesses, 1):
                if not is_witnessed and _has_answered(witness):
                    is_witnessed = True
                    last_tick = tick + min(tick - PROBE_TICKS * (nth + 1), PROBE_TICKS)
            if not is_witnessed and tick % PROBE_TICKS == 0 and len(witnesses) < len(self._others):
                witnesses.append(asyncio.create_task(self._others[len(witnesses)]()))
        is_silent = is_witnessed and not _has_answered(reply)
        for probe in reply, *witnesses:
            probe.cancel()
        return is_silent


def _has_answered(probe: asyncio.Task[bool]) -> bool:
    return probe.done() and probe.result()


async def _answers(probe: Probe, ticks: int) -> bool:
    answer = asyncio.create_task(probe())
    try:
        for _ in range(ticks):
            await asyncio.wait([answer], timeout=TICK)
            if answer.done():
                return answer.result()
        return False
    finally:
        answer.cancel()
