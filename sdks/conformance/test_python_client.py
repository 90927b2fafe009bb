"""Python's client has an event loop, a queue and an HTTP of its own, which no other SDK needs."""

import json
import socket
import ssl
import subprocess
import sys
import threading
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cluster import ROOT, TIMEOUT, eventually, started
from relay import in_background
from stand_ins import FOREVER, OVERLOADED, RECEIPT, StandIn, serving
from test_hosts import FORBIDDEN, printed_by

HOSTS = [sys.executable, ROOT / "sdks/conformance/python/hosts.py"]
GREEN_HOSTS = [sys.executable, ROOT / "sdks/conformance/python/green_hosts.py"]
WINDOW = 1024


def receipt(position):
    return json.dumps(RECEIPT | {"position": position}).encode()


def reply(status, body):
    return b"HTTP/1.1 %d \r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body)


def applied(position):
    return reply(200, receipt(position))


@contextmanager
def scripted(*replies):
    """A node that gives these replies in turn, and hangs up after one that ends in a NUL.

    Yields its URL, and for each write the connection that carried it.
    """
    connections = []
    lock = threading.Lock()

    class Node(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            with lock:
                next_reply = replies[len(connections)]
                connections.append(self.connection)
            self.wfile.write(next_reply.removesuffix(b"\0"))
            self.close_connection = next_reply.endswith(b"\0")

    with ThreadingHTTPServer(("127.0.0.1", 0), Node) as node:
        in_background(node.serve_forever, 0.02)
        try:
            yield f"http://127.0.0.1:{node.server_port}", connections
        finally:
            node.shutdown()


def written_twice(url, meanwhile=lambda: None):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with started([*HOSTS, "twice", url], **pipes) as host:
        first = host.stdout.readline()
        meanwhile()
        return [first.strip(), host.communicate("\n", TIMEOUT)[0].strip()]


def test_python_lands_a_burst_within_its_timeout():
    with serving(node := StandIn(write_seconds=0.1)) as urls:
        assert printed_by(*HOSTS, "burst", *urls) == ["20000", "0", "0", "2"]
    assert node.writes == 20_000 and node.connections < 2 * WINDOW


def test_python_counts_an_asynchronous_writes_time_in_the_queue():
    with serving(node := StandIn(write_seconds=FOREVER)) as urls:
        _, unknown, not_applied, _ = map(int, printed_by(*HOSTS, "short_timeout", *urls))
    assert unknown + not_applied == 2000 and unknown >= node.writes


def test_python_leaves_half_of_its_files_to_its_host():
    first, second = StandIn(write_seconds=0.1), StandIn()
    with serving(first, second) as urls:
        assert printed_by(*HOSTS, "few_files", *urls)[0] == "200"
    assert first.most_in_flight <= 32


def test_python_gives_the_places_in_its_window_in_order():
    with scripted(*map(applied, range(1, 6))) as (url, _):
        assert printed_by(*HOSTS, "in_order", url) == ["1", "2", "3", "4", "5"]


def test_python_finishes_a_cancelled_write_before_its_process_ends():
    overloaded = reply(429, json.dumps(OVERLOADED).encode())
    with scripted(*[overloaded] * 4, applied(1)) as (url, connections):
        printed_by(*HOSTS, "cancelled", url)
    assert len(connections) == 5


def test_python_shares_no_connection_with_a_forked_child():
    with scripted(*map(applied, range(1, 4))) as (url, connections):
        assert printed_by(*HOSTS, "fork", url) == ["1", "2", "3"]
    parents, childs, parents_next = connections
    assert childs not in (parents, parents_next)


def test_python_sends_nothing_on_a_connection_that_the_node_has_closed():
    with scripted(applied(1), reply(403, FORBIDDEN)) as (url, connections):

        def hang_up():
            if connections[0].fileno() >= 0:
                connections[0].shutdown(socket.SHUT_RDWR)
            eventually(lambda: connections[0].fileno() < 0)

        assert written_twice(url, hang_up) == ["1", "not_applied"]


def test_python_doubts_a_write_whose_reused_connection_ends_under_it():
    with scripted(applied(1), b"\0", reply(403, FORBIDDEN)) as (url, _):
        assert written_twice(url) == ["1", "unknown"]


def test_python_closes_the_connection_of_a_client_that_is_dropped():
    with serving(StandIn()) as urls:
        assert printed_by(*HOSTS, "client_per_write", *urls) == ["1"]


def test_python_does_not_hang_in_a_finalizer_that_writes():
    with scripted(applied(1), applied(2)) as (url, _):
        assert printed_by(*HOSTS, "finalizers", url) == ["1", "2", "not_applied"]


def test_python_makes_no_further_attempt_for_a_caller_that_was_interrupted():
    assert printed_by(*HOSTS, "withdrawn") == ["False"]


@pytest.mark.parametrize("library", ["gevent", "eventlet"])
def test_python_keeps_its_loop_off_the_thread_of_an_applications_greenlets(library):
    with serving(StandIn()) as urls:
        assert printed_by(*GREEN_HOSTS, library, "beside_asyncio", *urls) == ["1", "1"]
        assert printed_by(*GREEN_HOSTS, library, "within_asyncio", *urls) == ["1"]


def test_python_keeps_its_timeout_under_gevent_though_the_node_reads_nothing(tmp_path):
    pem = tmp_path / "node.pem"
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes".split()
    printed_by("openssl", "req", "-x509", *key, "-subj", "/CN=a", "-keyout", pem, "-out", pem)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(pem)

    def shake_hands():
        while True:
            plain = listener.accept()[0]
            with suppress(OSError):
                held.enter_context(tls.wrap_socket(plain, server_side=True))

    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as held:
        in_background(shake_hands)
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        assert printed_by(*GREEN_HOSTS, "gevent", "large_write", url) == ["failed"]
        listener.shutdown(socket.SHUT_RDWR)


CHUNKS = b"1;a=b\r\n{\r\n%x\r\n%s\r\n0\r\nA: b\r\n\r\n" % (len(receipt(1)) - 1, receipt(1)[1:])
REPLIES = {
    "chunked": b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" + CHUNKS,
    "until_closed": b"HTTP/1.0 200 OK\r\n\r\n" + receipt(1) + b"\0",
    "after_an_interim_one": b"HTTP/1.1 100 Continue\r\n\r\n" + applied(1),
    "before_one_that_nobody_asked_for": applied(1) + applied(7),
}


@pytest.mark.parametrize("shape", REPLIES)
def test_python_reads_a_proxys_reply(shape):
    with scripted(REPLIES[shape], applied(2)) as (url, _):
        assert written_twice(url) == ["1", "2"]
