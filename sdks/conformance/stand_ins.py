"""Stand-ins for nodes, which misbehave as a test says and count what they are sent.

They speak HTTP/1.1 and HTTP/2, and share one thread, so a busy machine stalls all of them alike.
"""

import asyncio
import json
import math
import re
import socket
import threading
import time
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial

from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.events import DataReceived, RequestReceived, StreamEnded
from h2.exceptions import StreamClosedError
from h2.settings import SettingCodes, Settings

FOREVER = 3600

# As on a node, a whole burst can be sent at once.
MAX_STREAMS = 1 << 15

RECEIPT = {"position": 1, "token": f"1-{1:016x}", "waited_ms": 0, "caches": 0, "fenced": 0}
RECEIPT |= {"verdict": "unverified", "receipt_unavailable": True}
OVERLOADED = dict(type="overloaded", title="Busy", status=429, detail="", outcome="not_applied")


@dataclass
class StandIn:
    """A write takes `write_seconds`, and `backlog_seconds` more for each that is ahead of it."""

    write_seconds: float = 0
    backlog_seconds: float = 0
    probe_seconds: float = 0
    is_overloaded: bool = False
    # It answers so many writes, and no later one.
    answers: float = math.inf
    says_it_is_slow: bool = False
    trickles: bool = False
    bytes_per_second: float = math.inf

    connections: int = 0
    writes: int = 0
    probes: int = 0
    in_flight: int = 0
    most_in_flight: int = 0
    first_write_at: float = 0
    first_byte_at: float = 0
    bytes_taken: int = 0
    ages: list = field(default_factory=list)
    # Of the writes over HTTP/2.
    bearers: list = field(default_factory=list)

    async def _take(self, count):
        """Paces the reading of writes. It catches up after a stall."""
        self.first_byte_at = self.first_byte_at or time.monotonic()
        self.bytes_taken += count
        due = self.first_byte_at + self.bytes_taken / self.bytes_per_second
        if due > time.monotonic():
            await asyncio.sleep(due - time.monotonic())

    async def _write(self):
        """The status and the body of the reply."""
        self.first_write_at = self.first_write_at or time.monotonic()
        self.writes += 1
        self.in_flight += 1
        self.most_in_flight = max(self.most_in_flight, self.in_flight)
        if self.writes > self.answers:
            await asyncio.sleep(FOREVER)
        await asyncio.sleep(self.write_seconds + self.backlog_seconds * (self.in_flight - 1))
        self.in_flight -= 1
        reply = OVERLOADED if self.is_overloaded else RECEIPT
        return reply.get("status", 200), json.dumps(reply).encode()

    async def _probe(self):
        self.probes += 1
        await asyncio.sleep(self.probe_seconds)
        return 200, b""

    def _headers(self, body):
        slow = [("inforce-slow", "1")] if self.says_it_is_slow else []
        return [("content-length", str(len(body))), *slow]

    async def _trickle(self, body, send):
        for byte in body:
            await asyncio.sleep(0.1)
            send(bytes([byte]))

    async def serve(self, reader, writer):
        self.connections += 1
        ends = asyncio.IncompleteReadError, asyncio.CancelledError, ConnectionError
        with closing(writer), suppress(*ends):
            while not (head := await reader.readuntil(b"\r\n\r\n")).startswith(b"PRI"):
                length = re.search(rb"content-length: (\d+)", head.lower())
                self.ages += map(int, re.findall(rb"inforce-age: (\d+)", head.lower()))
                if head.startswith(b"POST"):
                    await self._take(len(await reader.readexactly(int(length[1]))))
                status, body = await (self._write() if head.startswith(b"POST") else self._probe())
                lines = [f"HTTP/1.1 {status} ", *map(": ".join, self._headers(body)), "", ""]
                head = "\r\n".join(lines).encode()
                if self.trickles:
                    writer.write(head)
                    await self._trickle(body, writer.write)
                else:
                    writer.write(head + body)
            await self._serve_http2(head, reader, writer)

    async def _serve_http2(self, received, reader, writer):
        """Every client probes over HTTP/1.1, so these are all writes."""

        def send(stream, data):
            connection.send_data(stream, data)
            writer.write(connection.data_to_send())

        async def answer(stream):
            status, body = await self._write()
            with suppress(StreamClosedError):
                connection.send_headers(stream, [(":status", str(status)), *self._headers(body)])
                if self.trickles:
                    await self._trickle(body, partial(send, stream))
                connection.send_data(stream, b"" if self.trickles else body, end_stream=True)
            writer.write(connection.data_to_send())

        connection = H2Connection(H2Configuration(client_side=False))
        connection.local_settings = Settings(
            False, {SettingCodes.MAX_CONCURRENT_STREAMS: MAX_STREAMS}
        )
        connection.initiate_connection()
        while received:
            for event in connection.receive_data(received):
                if isinstance(event, DataReceived):
                    connection.acknowledge_received_data(len(event.data), event.stream_id)
                elif isinstance(event, RequestReceived):
                    self.ages += [int(it) for name, it in event.headers if name == b"inforce-age"]
                    self.bearers.append(dict(event.headers).get(b"authorization"))
                elif isinstance(event, StreamEnded):
                    asyncio.create_task(answer(event.stream_id))
            writer.write(connection.data_to_send())
            received = await reader.read(1 << 12)
            await self._take(len(received))


@contextmanager
def serving(*nodes):
    """Yields the URLs of the `nodes`."""
    listeners = [socket.create_server(("127.0.0.1", 0), backlog=MAX_STREAMS) for _ in nodes]
    is_over = threading.Event()

    async def serve():
        for node, listener in zip(nodes, listeners):
            await asyncio.start_server(node.serve, sock=listener, backlog=MAX_STREAMS)
        await asyncio.to_thread(is_over.wait)

    thread = threading.Thread(target=asyncio.run, args=[serve()])
    thread.start()
    try:
        yield [f"http://127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    finally:
        is_over.set()
        thread.join()
        for listener in listeners:
            listener.close()


@contextmanager
def down():
    """Yields a URL that refuses connections, and whose port nobody else can take meanwhile."""
    with socket.socket() as bound:
        bound.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{bound.getsockname()[1]}"
