"""HTTP/1.1 on the event loop. It is not on asyncio's streams, which take 256 KiB each with TLS."""

import asyncio
import os
import re
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

# Of a reply's head, and of a line between its chunks.
MAX_HEAD_BYTES = 64 << 10

# More than a TLS record, so that none is left half read where `poll` cannot see it.
READ_BYTES = 32 << 10

T = TypeVar("T")


@dataclass
class Head:
    status: int
    # The names are in lower case.
    headers: dict[str, str]
    keeps_alive: bool


class Connection:
    """It carries one request at a time. A failure is an `OSError`, or a `ValueError`."""

    def __init__(self, non_blocking: socket.socket) -> None:
        self._socket = non_blocking
        self._loop = asyncio.get_running_loop()
        self._unread = bytearray()
        self._has_ended = False
        # The loop goes on watching it between requests, which saves each of them much CPU.
        self._is_watched = False
        self._reader: asyncio.Future[None] | None = None

    def close(self) -> None:
        self._stop_watching()
        self._socket.close()

    async def connect(self, peer: Any, timeout: float) -> None:
        with suppress(BlockingIOError):
            self._socket.connect(peer)
        await self._ready(writes=True, timeout=timeout)
        if code := self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(code, os.strerror(code))

    async def start_tls(self, tls: ssl.SSLContext, name: str) -> None:
        secure = tls.wrap_socket(self._socket, server_hostname=name, do_handshake_on_connect=False)
        self._socket = secure
        await self._once_ready(secure.do_handshake)

    def is_reusable(self) -> bool:
        """Whether the node has neither closed it, nor sent what nobody asked for."""
        self._take_in()
        return not (self._has_ended or self._unread)

    async def send(self, request: bytes) -> None:
        rest = memoryview(request)
        while rest:
            if sent := await self._once_ready(partial(self._socket.send, rest), writes=True):
                rest = rest[sent:]
            else:
                # This is how gevent's sockets say that they are full.
                await self._ready(writes=True)

    async def read_head(self) -> Head:
        """The next head that is not an interim one."""
        while True:
            first, *lines = (await self._read_until(b"\r\n\r\n")).decode("latin-1").split("\r\n")
            if not (start := re.match(r"HTTP/1\.([01]) (\d{3})", first)):
                raise ValueError("the reply is not HTTP")
            if int(start[2]) >= 200:
                fields = (line.partition(":") for line in lines)
                headers = {name.lower(): value.strip() for name, _, value in fields}
                closes = start[1] == "0" or "close" in headers.get("connection", "").lower()
                return Head(int(start[2]), headers, not closes)

    async def read_body(self, head: Head) -> bytes:
        if "chunked" in head.headers.get("transfer-encoding", "").lower():
            return await self._read_chunks()
        if "content-length" in head.headers:
            return await self._read(int(head.headers["content-length"]))
        while not self._has_ended:
            await self._receive()
        return await self._read(len(self._unread))

    async def _read_chunks(self) -> bytes:
        chunks = []
        while size := int((await self._read_until(b"\r\n")).partition(b";")[0], 16):
            chunks.append(await self._read(size))
            await self._read_until(b"\r\n")
        # The trailers end with an empty line.
        while await self._read_until(b"\r\n"):
            pass
        return b"".join(chunks)

    async def _read_until(self, end: bytes) -> bytes:
        while (at := self._unread.find(end)) < 0:
            if len(self._unread) > MAX_HEAD_BYTES:
                raise ValueError("the reply's head is too long")
            await self._receive()
        return (await self._read(at + len(end)))[:at]

    async def _read(self, count: int) -> bytes:
        if count < 0:
            raise ValueError("a length is negative")
        while len(self._unread) < count:
            await self._receive()
        taken = bytes(self._unread[:count])
        del self._unread[:count]
        return taken

    async def _receive(self) -> None:
        if self._has_ended:
            raise ConnectionError("the connection has ended")
        if not self._is_watched:
            self._loop.add_reader(self._socket.fileno(), self._on_readable)
            self._is_watched = True
        self._reader = self._loop.create_future()
        await self._reader

    def _on_readable(self) -> None:
        if self._reader and not self._reader.done():
            self._take_in()
            self._reader.set_result(None)
        else:
            self._stop_watching()

    def _take_in(self) -> None:
        try:
            received = self._socket.recv(READ_BYTES)
        except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return
        except OSError:
            received = b""
        self._unread += received
        self._has_ended |= not received

    def _stop_watching(self) -> None:
        if self._is_watched:
            self._loop.remove_reader(self._socket.fileno())
            self._is_watched = False

    async def _once_ready(self, call: Callable[[], T], writes: bool = False) -> T:
        while True:
            try:
                return call()
            except BlockingIOError:
                await self._ready(writes)
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as want:
                await self._ready(isinstance(want, ssl.SSLWantWriteError))

    async def _ready(self, writes: bool, timeout: float | None = None) -> None:
        """Before Python 3.12, `wait_for` can lose a cancellation, and so send what was given up."""
        self._stop_watching()
        loop = self._loop
        ready = loop.create_future()
        file = self._socket.fileno()
        watch = loop.add_writer if writes else loop.add_reader
        watch(file, lambda: None if ready.done() else ready.set_result(None))
        try:
            await (asyncio.wait([ready], timeout=timeout) if timeout else ready)
            if not ready.done():
                raise TimeoutError("timed out")
        finally:
            (loop.remove_writer if writes else loop.remove_reader)(file)
