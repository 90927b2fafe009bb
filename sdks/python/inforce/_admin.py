"""An administrator's client. Fails over between nodes, and retries under one idempotency key."""

import asyncio
import itertools
import json
import random
import re
import ssl
import threading
import time
import uuid
from collections.abc import Iterable
from concurrent.futures import Future, wait
from contextlib import closing
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from ipaddress import ip_address
from typing import Literal
from urllib.parse import SplitResult, urlsplit

from inforce._errors import BadArgument, WriteError
from inforce._receipt import Receipt, read_receipt
from inforce.change import Change

# One attempt's timeout, since a write may wait 2 s for a lease to run out. Each round of the
# nodes adds as much again, so that a huge batch gets through in the end. No attempt gets less,
# because an attempt that times out leaves the write's outcome unknown.
ATTEMPT_TIMEOUT = 3.0
MAX_BACKOFF = 0.25

# A small write that has no reply after this long probes its node. If that node is silent and the
# next is not, the write moves on at once. A slow fleet answers probes, and so gets nothing twice.
PROBE_AFTER = 0.1
PROBE_TIMEOUT = 0.15
MAX_HEDGED_BYTES = 64 << 10

RETRYABLE = {"no_reply", "too_slow", "overloaded", "unavailable"}

# Locking out a name that nothing mentions, and lifting a lock-out as a side effect.
Safeguard = Literal["unknown_subject", "lifts_lockout"]


class Admin:
    """A client of the nodes at `urls`. It keeps no connection, so threads and forks can share it.

    `timeout` is how long a write is retried, in seconds.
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
        self._preferred = 0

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
        `refuse` names the mistakes for which the whole write fails, with that `reason`.
        `dry_run` gives the same receipt or error, applies nothing and uses up no id.
        """
        id = uuid.uuid4().hex if id is None else id
        request = {"id": id, "reason": reason, "refuse": list(refuse), "changes": list(changes)}
        try:
            return self._deliver(_encode(request | {"dry_run": True} if dry_run else request))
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

    def _deliver(self, body: bytes) -> Receipt:
        deadline, in_doubt = time.monotonic() + self._timeout, False
        first, count = self._preferred, len(self._nodes)
        attempts = itertools.count()
        while True:
            rounds, offset = divmod(next(attempts), count)
            node = (first + offset) % count
            time.sleep(random.uniform(0, MAX_BACKOFF) if rounds else 0)
            left = max(deadline - time.monotonic(), ATTEMPT_TIMEOUT)
            timeout = min(ATTEMPT_TIMEOUT * (rounds + 1), left)
            try:
                if rounds == 0 and count > 1 and len(body) <= MAX_HEDGED_BYTES:
                    return self._send_unless_silent(node, body, timeout)
                return self._send(self._nodes[node], body, timeout)
            except WriteError as error:
                in_doubt |= error.outcome == "unknown"
                if error.reason in RETRYABLE and time.monotonic() < deadline:
                    self._preferred = (node + 1) % count
                    continue
                # Only id_reused, which comes from the log, settles an earlier attempt's outcome.
                if in_doubt and error.reason != "id_reused":
                    error.outcome = "unknown"
                raise

    def _send_unless_silent(self, index: int, body: bytes, timeout: float) -> Receipt:
        node, following = self._nodes[index], self._nodes[(index + 1) % len(self._nodes)]
        reply: Future[Receipt] = Future()

        def send() -> None:
            try:
                reply.set_result(self._send(node, body, timeout))
            except Exception as error:
                reply.set_exception(error)

        threading.Thread(target=send, daemon=True).start()
        late = wait([reply], PROBE_AFTER).not_done
        if late and not self._is_alive(node) and self._is_alive(following) and not reply.done():
            raise WriteError(f"{node.netloc} is silent")
        return reply.result()

    def _is_alive(self, node: SplitResult) -> bool:
        try:
            with closing(self._connect(node, PROBE_TIMEOUT)) as connection:
                connection.request("GET", "/healthz")
                connection.getresponse().close()
        except (OSError, HTTPException, WriteError):
            return False
        return True

    def _send(self, node: SplitResult, body: bytes, timeout: float) -> Receipt:
        headers = {"Authorization": self._bearer, "Content-Type": "application/json"}
        with closing(self._connect(node, timeout)) as connection:
            try:
                connection.request("POST", "/v1/changes", body, headers)
                response = connection.getresponse()
                reply = json.load(response)
                if response.status == 200:
                    return read_receipt(reply)
                raise WriteError(reply["detail"], reply["type"], reply["outcome"])
            except (OSError, HTTPException, ValueError, KeyError, TypeError) as error:
                # A reply in any other shape comes from a proxy, which cannot know the outcome.
                raise WriteError(f"{node.netloc} did not answer: {error}") from error

    def _connect(self, node: SplitResult, timeout: float) -> HTTPConnection:
        connection = (
            HTTPSConnection(node.netloc, timeout=timeout, context=self._tls)
            if node.scheme == "https"
            else HTTPConnection(node.netloc, timeout=timeout)
        )
        try:
            connection.connect()
        except OSError as error:
            message = f"{node.netloc} cannot be reached: {error}"
            raise WriteError(message, outcome="not_applied") from error
        return connection


def _encode(request: object) -> bytes:
    try:
        # Escaped, two lone surrogates in a row would arrive as one character of another name.
        return json.dumps(request, ensure_ascii=False).encode()
    except UnicodeEncodeError as error:
        raise WriteError("a string is not Unicode", "bad_request", "not_applied") from error


def _secure(url: str) -> SplitResult:
    node = urlsplit(url)
    if node.hostname and (node.scheme == "https" or (node.scheme == "http" and _is_local(node))):
        return node
    raise BadArgument(f"{url!r} must be an https URL, or http on loopback", "bad_config")


def _is_local(node: SplitResult) -> bool:
    try:
        return node.hostname == "localhost" or ip_address(node.hostname or "").is_loopback
    except ValueError:
        return False
