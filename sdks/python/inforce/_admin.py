"""An administrator's client. Fails over between nodes, and retries under one idempotency key."""

import asyncio
import itertools
import json
import os
import random
import re
import ssl
import time
import uuid
from collections.abc import Iterable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import closing
from dataclasses import dataclass, field
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from ipaddress import ip_address
from typing import Any, Literal
from urllib.parse import SplitResult, urlsplit

from inforce._budget import RetryBudget, Window
from inforce._errors import BadArgument, WriteError
from inforce._liveness import PATIENCE, PROBE_AFTER, Liveness, Probe, Upload, in_background
from inforce._receipt import Receipt, read_receipt
from inforce.change import Change

# One attempt's timeout, since a write may wait 2 s for a lease to run out. Each round of the
# nodes adds as much again, so that a huge batch gets through in the end.
ATTEMPT_TIMEOUT = 3.0
MIN_ATTEMPT = 0.25
MAX_BACKOFF = 0.25

# Shorter than an attempt, so that a node which cannot be reached is known to have got nothing.
CONNECT_TIMEOUT = 2.5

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

# Locking out a name that nothing mentions, and lifting a lock-out as a side effect.
Safeguard = Literal["unknown_subject", "lifts_lockout"]


@dataclass
class _Write:
    body: bytes
    deadline: float
    in_doubt: bool = False
    # Whether a token has been taken for the next attempt already.
    has_token: bool = False
    waited_for_token: bool = False
    first_sent: float = field(default_factory=time.monotonic)
    first_sent_by_wall: float = field(default_factory=time.time)

    def age(self) -> int:
        # The monotonic clock stops while the machine sleeps, and the wall clock can be set back.
        return int(max(time.monotonic() - self.first_sent, time.time() - self.first_sent_by_wall))

    def time_left(self) -> float:
        return self.deadline - time.monotonic()

    def back_off(self) -> bool:
        """Pauses, unless that leaves too little time: an attempt cut short ends in doubt."""
        delay = random.uniform(0, MAX_BACKOFF)
        if self.time_left() < delay + MIN_ATTEMPT:
            return False
        time.sleep(delay)
        return True


class _Shared:
    """What the writes of one process share. A fork starts afresh, since it has none in flight."""

    def __init__(self, probes: list[Probe]) -> None:
        self.pid = os.getpid()
        self.window = Window()
        self.budget = RetryBudget()
        self.liveness = [
            Liveness(it, probes[at + 1 :] + probes[:at]) for at, it in enumerate(probes)
        ]


class Admin:
    """A client of the nodes at `urls`. It keeps no connection, so threads and forks can share it.

    `timeout` is the longest that a write takes, retries included, in seconds.
    """

    def __init__(
        self,
        urls: Iterable[str],
        token: str,
        *,
        timeout: float = 30,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        self._nodes = [_secure(url) for url in urls]
        if not self._nodes:
            raise BadArgument("give the URL of at least one node", "bad_config")
        if not re.fullmatch("[!-~]+", token.strip()):
            raise BadArgument("that is not a token", "bad_config")
        self._bearer = f"Bearer {token.strip()}"
        self._timeout = timeout
        self._tls = tls or ssl.create_default_context()
        # Modulo the number of nodes, this is the node to write to.
        self._turn = 0
        self._probes: list[Probe] = [partial(self._answers, node) for node in self._nodes]
        self._shared = _Shared(self._probes)

    def write(
        self,
        changes: Iterable[Change],
        *,
        id: str | None = None,
        reason: str | None = None,
        refuse: Iterable[Safeguard] = (),
        dry_run: bool = False,
    ) -> Receipt:
        """Makes the changes at one position, and returns once they are in force everywhere.

        `id` is the idempotency key: a repeat within 1 hour only returns the first position.
        It may have been sent before, so a failure is unknown unless it shows that none applied.
        `refuse` names the mistakes for which the whole write fails, with that `reason`.
        `dry_run` gives the same receipt or error, applies nothing and uses up no id.
        """
        may_be_repeat = id is not None and not dry_run
        id = uuid.uuid4().hex if id is None else id
        request = {"id": id, "reason": reason, "refuse": list(refuse), "changes": list(changes)}
        try:
            body = _encode(request | {"dry_run": True} if dry_run else request)
            return self._deliver(body, may_be_repeat)
        except WriteError as error:
            error.id = id
            raise

    async def write_async(
        self,
        changes: Iterable[Change],
        *,
        id: str | None = None,
        reason: str | None = None,
        refuse: Iterable[Safeguard] = (),
        dry_run: bool = False,
    ) -> Receipt:
        """`write`, on another thread. Cancelling it does not stop the write."""
        return await asyncio.to_thread(
            self.write, changes, id=id, reason=reason, refuse=refuse, dry_run=dry_run
        )

    def _deliver(self, body: bytes, may_be_repeat: bool) -> Receipt:
        deadline = time.monotonic() + self._timeout
        if self._shared.pid != os.getpid():
            self._shared = _Shared(self._probes)
        window = self._shared.window
        if not window.enter(self._timeout):
            unsent = WriteError("it was not sent in time", "overloaded", "not_applied")
            raise _settle(unsent, may_be_repeat)
        try:
            return self._retry(_Write(body, deadline, in_doubt=may_be_repeat))
        finally:
            window.leave()

    def _retry(self, write: _Write) -> Receipt:
        attempts = itertools.count()
        while True:
            attempt = next(attempts)
            turn = self._turn
            timeout = ATTEMPT_TIMEOUT * (attempt // len(self._nodes) + 1)
            try:
                with closing(Upload(len(write.body))) as upload:
                    receipt = self._hedge(turn, write, upload, timeout)
                self._shared.budget.deposit(write.waited_for_token)
                return receipt
            except WriteError as error:
                write.in_doubt |= error.outcome == "unknown"
                if error.reason in RETRYABLE:
                    self._pass_over(turn)
                    is_first_round = attempt + 1 < len(self._nodes)
                    has_time = write.time_left() > 0 and (is_first_round or write.back_off())
                    if has_time and (write.has_token or self._wait_for_token(write)):
                        continue
                _settle(error, write.in_doubt)
                raise

    def _wait_for_token(self, write: _Write) -> bool:
        while not self._shared.budget.withdraw():
            write.waited_for_token = True
            if not write.back_off():
                return False
        return True

    def _pass_over(self, turn: int) -> None:
        """Moves the client to the next node, once for all the writes that failed in this turn."""
        self._turn = max(self._turn, turn + 1)

    def _hedge(self, turn: int, write: _Write, upload: Upload, timeout: float) -> Receipt:
        """One attempt, which is abandoned if the node falls silent and there is a token."""
        node = self._nodes[turn % len(self._nodes)]
        liveness = self._shared.liveness[turn % len(self._nodes)]
        hedges = len(self._nodes) > 1 and len(write.body) <= MAX_HEDGED_BYTES
        write.has_token = False
        sent_at = time.monotonic()
        reply = in_background(partial(self._send, turn, write, upload, PATIENCE * timeout))
        liveness.follow(upload)
        wait([reply], min(PROBE_AFTER, write.time_left()))
        while not reply.done():
            if hedges and liveness.is_silent(sent_at):
                self._pass_over(turn)
                write.has_token = self._shared.budget.withdraw()
            for_upload = upload.answered_at + timeout - time.monotonic()
            for_reply = max(liveness.time_left(sent_at, timeout), for_upload)
            time_left = min(for_reply, write.time_left())
            if write.has_token or time_left <= 0:
                raise WriteError(f"{node.netloc} is silent")
            events: list[Future[Any]] = [reply, liveness.check()] if hedges else [reply]
            wait(events, time_left, FIRST_COMPLETED)
        return reply.result()

    def _answers(self, node: SplitResult) -> bool:
        try:
            with closing(self._connect(node, ATTEMPT_TIMEOUT)) as connection:
                connection.request("HEAD", "/healthz")
                connection.getresponse().close()
        except (OSError, HTTPException, WriteError):
            return False
        return True

    def _send(self, turn: int, write: _Write, upload: Upload, timeout: float) -> Receipt:
        index = turn % len(self._nodes)
        node = self._nodes[index]
        headers = {"Authorization": self._bearer, "Content-Type": "application/json"}
        with closing(self._connect(node, timeout + upload.seconds)) as connection:
            try:
                headers[AGE_HEADER] = str(write.age())
                connection.request("POST", "/v1/changes", write.body, headers)
                response = connection.getresponse()
                upload.close()
                self._shared.liveness[index].heard()
                if response.getheader(SLOW_HEADER):
                    self._pass_over(turn)
                reply = json.load(response)
                if response.status == 200:
                    return read_receipt(reply)
                raise WriteError(reply["detail"], reply["type"], reply["outcome"])
            except (OSError, HTTPException, ValueError, KeyError, TypeError) as error:
                # A reply in any other shape comes from a proxy, which cannot know the outcome.
                raise WriteError(f"{node.netloc} did not answer: {error}") from error

    def _connect(self, node: SplitResult, timeout: float) -> HTTPConnection:
        connection = (
            HTTPSConnection(node.netloc, timeout=CONNECT_TIMEOUT, context=self._tls)
            if node.scheme == "https"
            else HTTPConnection(node.netloc, timeout=CONNECT_TIMEOUT)
        )
        try:
            connection.connect()
        except OSError as error:
            message = f"{node.netloc} cannot be reached: {error}"
            raise WriteError(message, outcome="not_applied") from error
        connection.sock.settimeout(timeout)
        return connection


def _settle(error: WriteError, in_doubt: bool) -> WriteError:
    """Gives the last failure the outcome of the whole write."""
    if in_doubt and error.reason not in SETTLING:
        error.outcome = "unknown"
    return error


def _encode(request: object) -> bytes:
    try:
        # Escaped, two lone surrogates in a row would arrive as one character of another name.
        return json.dumps(request, ensure_ascii=False).encode()
    except UnicodeEncodeError as error:
        raise WriteError("a string is not Unicode", "bad_request", "not_applied") from error


def _secure(url: str) -> SplitResult:
    node = urlsplit(url)
    is_secure = node.scheme == "https" or (node.scheme == "http" and _is_local(node))
    if not node.hostname or not is_secure:
        raise BadArgument(f"{url!r} must be an https URL, or http on loopback", "bad_config")
    # Behind a gateway, the URL without them could be another cluster's.
    if node.path not in ("", "/") or node.query:
        raise BadArgument(f"{url!r} must have no path and no query", "bad_config")
    return node


def _is_local(node: SplitResult) -> bool:
    try:
        return node.hostname == "localhost" or ip_address(node.hostname or "").is_loopback
    except ValueError:
        return False
