"""Waits for a check's round trip on an event loop, which neither blocks nor spins meanwhile.

Each loop has one wait at a time, after which all of its checks look again. That wait watches the
socket on which the proof will come. Where datagrams do not get through, it takes one thread.
"""

import asyncio

from inforce._native import Attempts, Handle, Readiness

# How soon a check notices the end of its round trip, if the loop's executor is busy.
POLL = 0.01

_waits: dict[asyncio.AbstractEventLoop, asyncio.Future[None]] = {}


async def round_trip(handle: Handle, attempts: Attempts) -> None:
    """Returns when a check that was refused as unconfirmed should look again."""
    loop = asyncio.get_running_loop()
    if loop not in _waits:
        if readiness := handle.readiness(attempts):
            _waits[loop] = _watch(loop, readiness)
        else:
            _waits[loop] = loop.run_in_executor(None, handle.await_round_trip, attempts.copy())
        _waits[loop].add_done_callback(lambda _: _waits.pop(loop))
    await asyncio.wait([_waits[loop]], timeout=POLL)


def _watch(loop: asyncio.AbstractEventLoop, readiness: Readiness) -> asyncio.Future[None]:
    ready: asyncio.Future[None] = loop.create_future()

    def end() -> None:
        timer.cancel()
        if readiness.descriptor is not None:
            loop.remove_reader(readiness.descriptor)
        ready.set_result(None)

    timer = loop.call_later(readiness.seconds, end)
    if readiness.descriptor is not None:
        loop.add_reader(readiness.descriptor, end)
    return ready
