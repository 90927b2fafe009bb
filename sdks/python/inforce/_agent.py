"""Keeps holds at the local agent, over its Unix socket.

All of a process's holds share one stream, on which the agent sends revocations and heartbeats. One
thread reads it, and revokes every hold if it ends or falls silent. Another confirms the sessions
that have ended, many to a request. Each request has its own connection, so none waits for another.
"""

import itertools
import json
import os
import socket
import threading
import weakref
from collections.abc import Callable, Generator
from contextlib import closing, suppress
from typing import Any

from inforce._errors import BadArgument, Denied, InforceError, NotCurrent, Unanswerable
from inforce._hold import Claim
from inforce._json import encode

# Seconds of silence after which the agent counts as frozen, or without a lease.
SILENCE = 1.0

# The agent itself gives up on a hold after 4 s.
TIMEOUT = 5.0

IDS_AT_ONCE = 1000

# Seconds until a confirmation that no agent has heard is sent again.
CONFIRM_AGAIN_AFTER = 0.25

Events = Generator[dict[str, Any], None, None]

# It is called after each silence, and says whether to wait on.
Patience = Callable[[], bool] | None

# By pid too, since a server that forks in C may run no hook.
_links: dict[tuple[int, str], "_Link"] = {}
_sockets: "weakref.WeakSet[socket.socket]" = weakref.WeakSet()


class Agent:
    """The keeper of a cache's holds, in whichever process asks."""

    def __init__(self, cache: str) -> None:
        self._path = os.path.abspath(cache) + ".sock"

    def keep(self, claim: Claim) -> None:
        try:
            self._link().keep(claim)
        except OSError as error:
            why = "the agent is down or starting, or this server may not have holds"
            raise NotCurrent(f"{self._path}: {error}: {why}", "no_agent") from error

    def end(self, claim: Claim) -> None:
        self._link().end(claim)

    def _link(self) -> "_Link":
        key = os.getpid(), self._path
        return _links.get(key) or _links.setdefault(key, _Link(self._path))


class _Link:
    def __init__(self, path: str) -> None:
        self._path = path
        self._opening = threading.Lock()
        self._lock = threading.RLock()
        self._stream: str | None = None
        self._tags = itertools.count(1)
        self._claims: dict[int, Claim] = {}
        self._ended: list[str] = []
        self._is_confirming = False

    def keep(self, claim: Claim) -> None:
        with self._opening:
            stream = self._stream or self._open()
        # A revocation can overtake the reply, so the claim is filed first.
        with self._lock:
            if self._stream != stream:
                raise ConnectionError("the stream has ended")
            claim.tag = next(self._tags)
            self._claims[claim.tag] = claim
        body = encode({**claim.request, "stream": stream, "tag": claim.tag})
        with closing(_request(self._path, "POST /v1/holds", body)) as events:
            reply = _first(events)
        if reply["event"] != "held":
            raise Denied()
        with self._lock:
            claim.id = reply["hold"]

    def end(self, claim: Claim) -> None:
        with self._lock:
            self._claims.pop(claim.tag, None)
            id, claim.id = claim.id, None
        if id:
            self._confirm(id)

    def _open(self) -> str:
        events = _request(self._path, "POST /v1/holds/streams", on_silence=self._revoke_all)
        stream: str = _first(events)["stream"]
        with self._lock:
            threading.Thread(None, self._listen, "inforce-holds", [events], daemon=True).start()
            self._stream = stream
        return stream

    def _listen(self, events: Events) -> None:
        try:
            with suppress(OSError), closing(events):
                for event in events:
                    if event["event"] == "revoked":
                        self._revoke(event)
        finally:
            with self._lock:
                self._stream = None
                claims, self._claims = self._claims, {}
            for claim in claims.values():
                claim.revoke("not_current")

    def _revoke_all(self) -> bool:
        """Returns whether a session is open. To hang up would tell the agent that it has ended."""
        with self._lock:
            claims = list(self._claims.values())
        for claim in claims:
            claim.revoke("not_current")
        return bool(claims)

    def _revoke(self, event: dict[str, Any]) -> None:
        with self._lock:
            if claim := self._claims.get(event["tag"]):
                claim.id = event["hold"]
        if claim:
            claim.revoke(event["reason"])
        else:
            self._confirm(event["hold"])

    def _confirm(self, id: str) -> None:
        with self._lock:
            self._ended.append(id)
            if not self._is_confirming:
                # No daemon, so that a program which ends with its session still confirms it.
                thread = threading.Thread(None, self._send_ended, "inforce-confirm", daemon=False)
                with suppress(RuntimeError):
                    thread.start()
                    self._is_confirming = True

    def _send_ended(self) -> None:
        while True:
            with self._lock:
                ids = self._ended[:IDS_AT_ONCE]
                del self._ended[: len(ids)]
                if not ids:
                    self._is_confirming = False
                    return
            try:
                list(_request(self._path, f"DELETE /v1/holds/{','.join(ids)}"))
            except (OSError, NotCurrent):
                self._confirm_later(ids)
                return
            except InforceError:
                pass

    def _confirm_later(self, ids: list[str]) -> None:
        """Their sessions count as open until an agent has heard, or this process has exited."""
        timer = threading.Timer(CONFIRM_AGAIN_AFTER, self._send_ended)
        timer.name = "inforce-confirm"
        timer.daemon = True
        with self._lock:
            self._ended += ids
            try:
                timer.start()
            except RuntimeError:
                self._is_confirming = False


def _request(path: str, route: str, body: bytes = b"", on_silence: Patience = None) -> Events:
    """The lines of the reply. In HTTP/1.0 it has no chunks, and ends with its connection."""
    owner = os.getpid()
    with socket.socket(socket.AF_UNIX) as connection:
        _sockets.add(connection)
        connection.settimeout(TIMEOUT)
        connection.connect(path)
        head = f"{route} HTTP/1.0\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
        connection.sendall(head.encode() + body)
        lines = _lines(connection, owner, on_silence)
        if not (headers := list(itertools.takewhile(bytes.strip, lines))):
            raise ConnectionError("no reply")
        if (status := int(headers[0].split()[1])) >= 300:
            raise _problem(status, _parse(b"".join(lines)))
        connection.settimeout(SILENCE if on_silence else TIMEOUT)
        yield from map(_parse, lines)


def _lines(
    connection: socket.socket, owner: int, on_silence: Patience
) -> Generator[bytes, None, None]:
    """`makefile` would do, but for its lock, which a forked child inherits while it is taken."""

    def has_more() -> bool:
        while True:
            try:
                return bool(connection.recv(1, socket.MSG_PEEK))
            except TimeoutError:
                if not (on_silence and os.getpid() == owner and on_silence()):
                    raise

    rest = b""
    # A greenlet that waits here goes on in a forked child too, and must take nothing there.
    while has_more() and os.getpid() == owner:
        *lines, rest = (rest + connection.recv(65536)).split(b"\n")
        yield from lines
    if rest:
        yield rest


def _parse(line: bytes) -> dict[str, Any]:
    try:
        return dict(json.loads(line))
    except ValueError as error:
        raise ConnectionError("the reply broke off") from error


def _first(events: Events) -> dict[str, Any]:
    for event in events:
        return event
    raise ConnectionError("the reply broke off")


def _problem(status: int, problem: dict[str, Any]) -> InforceError:
    if status in (408, 410, 429, 503):
        return NotCurrent(problem["detail"], problem["type"])
    kind = BadArgument if status in (400, 403, 413) else Unanswerable
    return kind(problem["detail"], problem["type"])


def _leave_to_parent() -> None:
    """A child that kept the stream open would hide its parent's death from the agent."""
    _links.clear()
    for connection in list(_sockets):
        connection.close()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_leave_to_parent)
