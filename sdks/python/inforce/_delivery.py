"""Takes a write to the nodes: fails over between them, and retries under one idempotency key.

All of it runs on the process's one loop, so nothing here needs a lock. To keep a burst cheap, a
write has no task while it queues, and one task watches the clock for all the attempts.
"""

import asyncio
import itertools
import json
import math
import os
import random
import ssl
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from urllib.parse import SplitResult

from inforce._budget import RetryBudget, window_size
from inforce._connections import Connections
from inforce._errors import WriteError
from inforce._http import Connection, Head
from inforce._liveness import PROBE_AFTER, Liveness, Upload
from inforce._receipt import Commit, Receipt, read_commit, read_receipt

# One attempt's timeout, since a write may wait 2 s for a lease to run out. Each round of the
# nodes adds as much again, so that a huge batch gets through in the end.
ATTEMPT_TIMEOUT = 3.0
MAX_BACKOFF = 0.25

# What another attempt needs, beyond the time that the last refusal took to come.
MIN_ATTEMPT = 0.25

# How often the attempts and the queue are searched for what is overdue.
WATCH_INTERVAL = 0.02

# A larger request costs too much to send again on a suspicion.
MAX_HEDGED_BYTES = 64 << 10

# A node that knows itself to be much slower than the others says so in every reply.
SLOW_HEADER = "inforce-slow"

# The seconds since a write's first attempt. A node refuses one whose id it may have forgotten.
AGE_HEADER = "inforce-age"

RETRYABLE = {"no_reply", "too_slow", "overloaded", "unavailable"}

# Every attempt under one id gets the same of these refusals, so only they settle a doubt.
SETTLING = {
    "id_reused",
    "unknown_subject",
    "lifts_lockout",
    "not_a_group",
    "conflict",
    "invalid_tuple",
    "invalid_model",
}

CHANGES = "/v1/changes"
WAIT = "/v1/sources/wait"

Result = Receipt | Commit | Exception


@dataclass(slots=True, eq=False)
class Write:
    body: bytes
    deadline: float
    in_doubt: bool
    # It is called once, on the loop's thread.
    on_end: Callable[[Result], None]
    path: str = CHANGES
    # Whether a token has been taken for the next attempt already.
    has_token: bool = False
    waited_for_token: bool = False
    first_sent: float = 0
    first_sent_by_wall: float = 0
    made_at: float = field(default_factory=time.monotonic)
    # The last refusal that a node gave, and how long it took to come.
    last_said: WriteError | None = None
    said_after: float = 0

    def withdraw(self) -> None:
        """Ends it soon, with no further attempt. Any thread may call this."""
        self.deadline = -math.inf

    def unsent(self, why: str, reason: str) -> WriteError:
        return _settle(WriteError(why, reason, "not_applied"), self.in_doubt)

    def age(self) -> int:
        # The monotonic clock stops while the machine sleeps, and the wall clock can be set back.
        return int(max(time.monotonic() - self.first_sent, time.time() - self.first_sent_by_wall))

    def time_left(self) -> float:
        return self.deadline - time.monotonic()

    def has_time_after(self, delay: float) -> bool:
        """An attempt that is cut short ends in doubt, so none starts without time to finish."""
        needed = min(MIN_ATTEMPT + self.said_after, (self.deadline - self.made_at) / 4)
        return self.time_left() > delay + needed

    async def back_off(self) -> bool:
        """Pauses, unless that leaves too little time."""
        delay = random.uniform(0, MAX_BACKOFF)
        if not self.has_time_after(delay):
            return False
        await asyncio.sleep(delay)
        # It may have been withdrawn meanwhile.
        return self.time_left() > 0


@dataclass(slots=True, eq=False)
class _Attempt:
    write: Write
    turn: int
    timeout: float
    node: Connections
    liveness: Liveness
    upload: Upload
    began_at: float = field(default_factory=time.monotonic)
    # Set before the first byte goes out, also on a connection that the node may just have closed.
    may_have_arrived: bool = False

    def time_left(self) -> float:
        for_upload = self.upload.answered_at + self.timeout - time.monotonic()
        for_reply = max(self.liveness.time_left(self.began_at, self.timeout), for_upload)
        return min(for_reply, self.write.time_left())

    def no_reply(self, why: object) -> WriteError:
        if self.may_have_arrived:
            return WriteError(f"{self.node.host} did not answer: {why}")
        return WriteError(f"{self.node.host} cannot be reached: {why}", outcome="not_applied")


class Delivery:
    """What the writes of one client share in one process."""

    def __init__(self, urls: list[SplitResult], bearer: str, tls: ssl.SSLContext) -> None:
        self._loop = asyncio.get_running_loop()
        self._pid = os.getpid()
        self._headers = {"Authorization": bearer, "Content-Type": "application/json"}
        self._nodes = [Connections(url, tls) for url in urls]
        probes = [node.answers for node in self._nodes]
        self._liveness = [
            Liveness(it, [*probes[at + 1 :], *probes[:at]], self._look_at_all)
            for at, it in enumerate(probes)
        ]
        self._window = window_size()
        self._queue: deque[Write] = deque()
        self._in_flight: dict[Write, asyncio.Task[None]] = {}
        # When to look at each next.
        self._attempts: dict[_Attempt, float] = {}
        self._watching: asyncio.Task[None] | None = None
        self._budget = RetryBudget()
        # Modulo the number of nodes, this is the node to write to.
        self._turn = 0

    def accept(self, write: Write) -> None:
        self._queue.append(write)
        self._admit()
        if self._watching is None or self._watching.done():
            self._watching = self._loop.create_task(self._watch())

    def close_idle_soon(self) -> None:
        """Any thread may call this. A forked child leaves its parent's loop alone."""
        if os.getpid() == self._pid:
            self._loop.call_soon_threadsafe(lambda: self._node(self._turn).close_idle())

    def _admit(self) -> None:
        """Takes writes off the queue, in order, that have a place in the window or no time left."""
        while self._queue:
            if self._queue[0].time_left() <= 0:
                write = self._queue.popleft()
                write.on_end(write.unsent("it was not sent in time", "overloaded"))
            elif len(self._in_flight) < self._window:
                write = self._queue.popleft()
                self._in_flight[write] = self._loop.create_task(self._deliver(write))
            else:
                return

    async def _deliver(self, write: Write) -> None:
        write.first_sent = time.monotonic()
        write.first_sent_by_wall = time.time()
        try:
            result: Result = await self._retry(write)
        except Exception as error:
            result = error
        del self._in_flight[write]
        self._admit()
        write.on_end(result)

    async def _retry(self, write: Write) -> Receipt | Commit:
        attempts = itertools.count()
        while True:
            attempt = next(attempts)
            turn = self._turn
            timeout = ATTEMPT_TIMEOUT * (attempt // len(self._nodes) + 1)
            began = time.monotonic()
            try:
                receipt = await self._attempt(turn, write, timeout)
                self._budget.deposit(write.waited_for_token)
                return receipt
            except WriteError as error:
                write.in_doubt |= error.outcome == "unknown"
                if error.reason != "no_reply":
                    write.last_said = error
                    write.said_after = time.monotonic() - began
                if error.reason in RETRYABLE:
                    self._pass_over(turn)
                    if await self._may_retry(write, is_first_round=attempt + 1 < len(self._nodes)):
                        continue
                if (said := write.last_said) and said is not error:
                    # That tells more than a failed connection.
                    why = f"{said} (a later attempt got no reply)"
                    failure = WriteError(why, said.reason, said.outcome)
                    raise _settle(failure, write.in_doubt) from error
                _settle(error, write.in_doubt)
                raise

    async def _may_retry(self, write: Write, *, is_first_round: bool) -> bool:
        return (
            (is_first_round or await write.back_off())
            and (write.has_token or await self._wait_for_token(write))
            and write.has_time_after(0)
        )

    async def _wait_for_token(self, write: Write) -> bool:
        while not self._budget.withdraw():
            write.waited_for_token = True
            if not await write.back_off():
                return False
        return True

    def _node(self, turn: int) -> Connections:
        return self._nodes[turn % len(self._nodes)]

    def _pass_over(self, turn: int) -> None:
        """Moves the client to the next node, once for all the writes that failed in this turn."""
        if turn == self._turn:
            self._turn += 1
            # Only one node has idle connections, so that the window bounds the open files.
            self._node(turn).close_idle()

    async def _watch(self) -> None:
        while self._in_flight:
            await asyncio.sleep(WATCH_INTERVAL)
            self._admit()
            now = time.monotonic()
            for attempt in [it for it, due in self._attempts.items() if due <= now]:
                self._look_at(attempt)

    def _look_at_all(self) -> None:
        for attempt in list(self._attempts):
            self._look_at(attempt)

    def _look_at(self, attempt: _Attempt) -> None:
        """Abandons it at its timeout, or if its node has fallen silent and there is a token."""
        write = attempt.write
        hedges = len(self._nodes) > 1 and len(write.body) <= MAX_HEDGED_BYTES
        if hedges and attempt.liveness.is_silent(attempt.began_at):
            self._pass_over(attempt.turn)
            write.has_token = self._budget.withdraw()
        time_left = attempt.time_left()
        if write.has_token or time_left <= 0:
            del self._attempts[attempt]
            self._in_flight[write].cancel()
            return
        self._attempts[attempt] = time.monotonic() + min(PROBE_AFTER, time_left)
        if hedges and time.monotonic() >= attempt.began_at + PROBE_AFTER:
            attempt.liveness.check()

    async def _attempt(self, turn: int, write: Write, timeout: float) -> Receipt | Commit:
        node = self._node(turn)
        upload = Upload(len(write.body), node.answers)
        liveness = self._liveness[turn % len(self._nodes)]
        attempt = _Attempt(write, turn, timeout, node, liveness, upload)
        write.has_token = False
        self._attempts[attempt] = attempt.began_at + min(PROBE_AFTER, write.time_left())
        try:
            return await self._send(attempt)
        except asyncio.CancelledError:
            raise attempt.no_reply("it is silent") from None
        except (OSError, ValueError, KeyError, TypeError, AttributeError) as error:
            # A reply in any other shape comes from a proxy, which cannot know the outcome.
            raise attempt.no_reply(error) from error
        finally:
            self._attempts.pop(attempt, None)
            upload.close()

    async def _send(self, attempt: _Attempt) -> Receipt | Commit:
        connection = await attempt.node.take()
        try:
            head = await self._post(attempt, connection)
            reply = json.loads(await connection.read_body(head))
        except BaseException:
            connection.close()
            raise
        if head.keeps_alive and attempt.node is self._node(self._turn):
            attempt.node.keep(connection)
        else:
            connection.close()
        if head.status == 200:
            return read_commit(reply) if attempt.write.path == WAIT else read_receipt(reply)
        raise WriteError(reply["detail"], reply["type"], reply["outcome"])

    async def _post(self, attempt: _Attempt, connection: Connection) -> Head:
        """The age is read once there is a connection, for the machine may have slept meanwhile."""
        write = attempt.write
        own = {"Content-Length": str(len(write.body)), AGE_HEADER: str(write.age())}
        request = attempt.node.head("POST", write.path, self._headers | own) + write.body
        attempt.may_have_arrived = True
        await connection.send(request)
        head = await connection.read_head()
        attempt.upload.close()
        attempt.liveness.heard()
        if head.headers.get(SLOW_HEADER):
            self._pass_over(attempt.turn)
        return head


def _settle(error: WriteError, in_doubt: bool) -> WriteError:
    """Gives the last failure the outcome of the whole write."""
    if in_doubt and error.reason not in SETTLING:
        error.outcome = "unknown"
    return error
