"""The connections to one node, which are kept for the next write."""

import asyncio
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from typing import Any
from urllib.parse import SplitResult

from inforce._http import Connection
from inforce._loop import in_background, unpatched

# Shorter than an attempt, so that a name's next address gets its turn.
CONNECT_TIMEOUT = 2.5

# Far shorter than a node's or a proxy's own limit, so that a request seldom crosses their close.
IDLE_TIMEOUT = 5

# A whole window's handshakes, if begun together, would all end late together.
MAX_CONNECTING = 128

Addresses = Sequence[tuple[Any, ...]]


class _Semaphore:
    """In some releases of Python 3.10, a cancelled waiter can block asyncio's for good."""

    def __init__(self, free: int) -> None:
        self._free = free
        self._waiting: deque[asyncio.Future[None]] = deque()

    async def enter(self) -> None:
        if self._free:
            self._free -= 1
            return
        self._waiting.append(turn := asyncio.get_running_loop().create_future())
        try:
            await turn
        except asyncio.CancelledError:
            if not turn.cancelled():
                self.leave()
            raise

    def leave(self) -> None:
        while self._waiting:
            if not (turn := self._waiting.popleft()).cancelled():
                return turn.set_result(None)
        self._free += 1


class Connections:
    def __init__(self, url: SplitResult, tls: ssl.SSLContext) -> None:
        self.host = url.netloc.rpartition("@")[2]
        self._name = url.hostname or ""
        self._tls = tls if url.scheme == "https" else None
        self._port = url.port if url.port is not None else 443 if self._tls else 80
        # Each with the time at which it is to be closed, the soonest first.
        self._idle: deque[tuple[Connection, float]] = deque()
        self._idle_timer: asyncio.TimerHandle | None = None
        self._connecting = _Semaphore(MAX_CONNECTING)
        self._lookup: asyncio.Future[Addresses] | None = None

    def head(self, method: str, path: str, headers: dict[str, str]) -> bytes:
        host = self.host if self.host.isascii() else self.host.encode("idna").decode()
        fields = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        return f"{method} {path} HTTP/1.1\r\nHost: {host}\r\n{fields}\r\n".encode()

    async def take(self) -> Connection:
        """The caller closes it, or gives it to `keep` after a whole reply."""
        if connection := self._take_idle():
            return connection
        await self._connecting.enter()
        try:
            return self._take_idle() or await self._open()
        finally:
            self._connecting.leave()

    def keep(self, connection: Connection) -> None:
        self._idle.append((connection, time.monotonic() + IDLE_TIMEOUT))
        if not self._idle_timer:
            self._close_expired()

    def close_idle(self) -> None:
        while self._idle:
            self._idle.pop()[0].close()

    def _close_expired(self) -> None:
        self._idle_timer = None
        while self._idle and not self._idle_timer:
            if (left := self._idle[0][1] - time.monotonic()) > 0:
                self._idle_timer = asyncio.get_running_loop().call_later(left, self._close_expired)
            else:
                self._idle.popleft()[0].close()

    async def answers(self) -> bool:
        """Probes the node, on a connection that waits behind no write."""
        with suppress(OSError, ValueError), closing(await self._open()) as connection:
            await connection.send(self.head("HEAD", "/healthz", {}))
            await connection.read_head()
            return True
        return False

    def _take_idle(self) -> Connection | None:
        """A write that failed on a connection which the node had closed would be left in doubt."""
        while self._idle:
            if (connection := self._idle.pop()[0]).is_reusable():
                return connection
            connection.close()
        return None

    async def _open(self) -> Connection:
        *firsts, last = await self._addresses()
        for address in firsts:
            with suppress(OSError):
                return await self._open_at(address)
        return await self._open_at(last)

    async def _open_at(self, address: tuple[Any, ...]) -> Connection:
        family, kind, protocol, _, peer = address
        plain = socket.socket(family, kind, protocol)
        with ExitStack() as on_failure:
            connection = on_failure.enter_context(closing(Connection(plain)))
            plain.setblocking(False)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await connection.connect(peer, CONNECT_TIMEOUT)
            if self._tls:
                await connection.start_tls(self._tls, self._name)
            on_failure.pop_all()
        return connection

    async def _addresses(self) -> Addresses:
        """Looking up a name blocks a thread, so all who need it meanwhile share one lookup."""
        getaddrinfo: Callable[..., Addresses] = unpatched(socket, "getaddrinfo")
        look_up = partial(getaddrinfo, self._name, self._port, type=socket.SOCK_STREAM)
        with suppress(socket.gaierror):
            return look_up(flags=socket.AI_NUMERICHOST)
        if not self._lookup or self._lookup.done():
            self._lookup = in_background(look_up)
        return await asyncio.shield(self._lookup)
