"""An administrator's client, for threads and for event loops."""

import asyncio
import json
import re
import ssl
import sys
import time
import uuid
import weakref
from collections.abc import Callable, Iterable
from contextlib import suppress
from ipaddress import ip_address
from typing import Literal
from urllib.parse import SplitResult, urlsplit

from inforce._delivery import WAIT, Delivery, Result, Write
from inforce._errors import BadArgument, WriteError
from inforce._loop import Handover, carrier
from inforce._receipt import Commit, Receipt
from inforce._truth import must_await
from inforce.change import Change

# Locking out a name that nothing mentions, and lifting a lock-out as a side effect.
Safeguard = Literal["unknown_subject", "lifts_lockout"]


class _Request:
    def __init__(
        self,
        changes: Iterable[Change],
        id: str | None,
        reason: str | None,
        refuse: Iterable[Safeguard],
        waive: Iterable[Safeguard],
        dry_run: bool,
    ) -> None:
        self._may_be_repeat = id is not None and not dry_run
        self._id = id = uuid.uuid4().hex if id is None else id
        fields = {"id": id, "reason": reason, "refuse": list(refuse), "changes": list(changes)}
        if waived := list(waive):
            fields["waive"] = waived
        # Escaped, two lone surrogates in a row would arrive as one character of another name.
        text = json.dumps(fields | {"dry_run": True} if dry_run else fields, ensure_ascii=False)
        try:
            self.body = text.encode()
        except UnicodeEncodeError as error:
            raise WriteError("a string is not Unicode", "bad_request", "not_applied", id) from error

    def write(self, timeout: float, on_end: Callable[[Result], None]) -> Write:
        return Write(self.body, time.monotonic() + timeout, self._may_be_repeat, on_end)

    def receipt(self, result: Result) -> Receipt:
        if isinstance(result, WriteError):
            result.id = self._id
        if isinstance(result, Exception):
            raise result
        assert isinstance(result, Receipt)
        return result


NAME_THE_SERVER = (
    "SELECT extract(epoch FROM pg_postmaster_start_time())::text FROM set_config("
    "'synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'local'), true)"
)
"""Run inside a transaction, it gives what `wait_for_commit` needs, and makes the commit durable."""


class _Wait:
    def __init__(self, source: str, server: str) -> None:
        self.body = json.dumps({"source": source, "server": server}).encode()

    def write(self, timeout: float, on_end: Callable[[Result], None]) -> Write:
        # However the wait fails, the commit may be in force.
        return Write(self.body, time.monotonic() + timeout, True, on_end, WAIT)

    def commit(self, result: Result) -> Commit:
        if isinstance(result, Exception):
            raise result
        assert isinstance(result, Commit)
        return result


class Admin:
    """A client of the nodes at `urls`. Threads, event loops and forks can share it.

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
        # A fork has a loop of its own, and so uses no connection of its parent's.
        self._deliveries: dict[asyncio.AbstractEventLoop, Delivery] = {}

    def write(
        self,
        changes: Iterable[Change],
        *,
        id: str | None = None,
        reason: str | None = None,
        refuse: Iterable[Safeguard] = (),
        waive: Iterable[Safeguard] = (),
        dry_run: bool = False,
    ) -> Receipt:
        """Makes the changes at one position, and returns once they are in force everywhere.

        `id` is the idempotency key: a repeat within 1 hour only returns the first position.
        It may have been sent before, so a failure is unknown unless it shows that none applied.
        `refuse` names the mistakes for which the whole write fails, with that `reason`.
        It always fails for "lifts_lockout", unless `waive` names that.
        `dry_run` gives the same receipt or error, applies nothing and uses up no id.
        """
        request = _Request(changes, id, reason, refuse, waive, dry_run)
        return request.receipt(self._deliver(request))

    @must_await
    async def write_async(
        self,
        changes: Iterable[Change],
        *,
        id: str | None = None,
        reason: str | None = None,
        refuse: Iterable[Safeguard] = (),
        waive: Iterable[Safeguard] = (),
        dry_run: bool = False,
    ) -> Receipt:
        """`write`, for an event loop. Cancelling it does not stop the write."""
        request = _Request(changes, id, reason, refuse, waive, dry_run)
        return request.receipt(await self._deliver_async(request))

    def wait_for_commit(self, source: str, server: str) -> Commit:
        """Returns once a commit of a database that `inforce sync` follows is in force everywhere.

        `server` is what `NAME_THE_SERVER` gave inside the transaction. After a conflict the commit
        may have been lost. After `precondition_failed` it stands, but a row could not be followed,
        or a session may still be open. After another `WriteError`, wait again.
        """
        wait = _Wait(source, server)
        return wait.commit(self._deliver(wait))

    @must_await
    async def wait_for_commit_async(self, source: str, server: str) -> Commit:
        """`wait_for_commit`, for an event loop."""
        wait = _Wait(source, server)
        return wait.commit(await self._deliver_async(wait))

    def _deliver(self, request: _Request | _Wait) -> Result:
        result: Handover[Result] = Handover()
        write = request.write(self._timeout, result.put)
        if sys.is_finalizing():
            # No other thread runs any more.
            return write.unsent("the interpreter is ending", "unavailable")
        try:
            carrier().for_waiting().call_soon(self._accept, write)
            return result.get(write.deadline)
        finally:
            # The caller may have been interrupted.
            write.withdraw()

    async def _deliver_async(self, request: _Request | _Wait) -> Result:
        own = carrier()
        ended: asyncio.Future[Result] = asyncio.get_running_loop().create_future()

        def on_end(result: Result) -> None:
            own.owed.discard(ended)
            # The caller's loop may have been closed.
            with suppress(RuntimeError):
                ended.get_loop().call_soon_threadsafe(_set_unless_cancelled, ended, result)

        write = request.write(self._timeout, on_end)
        own.owed.add(ended)
        try:
            own.call_soon(self._accept, write)
        except BaseException:
            own.owed.discard(ended)
            raise
        return await ended

    def _accept(self, write: Write) -> None:
        if (loop := asyncio.get_running_loop()) not in self._deliveries:
            self._deliveries[loop] = Delivery(self._nodes, self._bearer, self._tls)
            # An application that makes a client for each write would run out of files.
            weakref.finalize(self, self._deliveries[loop].close_idle_soon)
        self._deliveries[loop].accept(write)


def _set_unless_cancelled(ended: asyncio.Future[Result], result: Result) -> None:
    if not ended.cancelled():
        ended.set_result(result)


def _secure(url: str) -> SplitResult:
    node = urlsplit(url)
    is_secure = node.scheme == "https" or (node.scheme == "http" and _is_local(node))
    if not node.hostname or not is_secure:
        raise BadArgument(f"{url!r} must be an https URL, or http on loopback", "bad_config")
    # Behind a gateway, the URL without them could be another cluster's.
    if node.path not in ("", "/") or node.query:
        raise BadArgument(f"{url!r} must have no path and no query", "bad_config")
    try:
        node.port
    except ValueError as error:
        raise BadArgument(f"{url!r} has a bad port", "bad_config") from error
    return node


def _is_local(node: SplitResult) -> bool:
    try:
        return node.hostname == "localhost" or ip_address(node.hostname or "").is_loopback
    except ValueError:
        return False
