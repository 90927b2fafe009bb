"""An SDK neither ends the process that it is in, nor depends on what else that process does.

A test of one language has that language's driver in its name, by which its stage selects it.
"""

import socket
import subprocess
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cluster import ROOT, TIMEOUT, grant
from drivers import DRIVERS, JAVA, STRICT_AND_QUICK_TO_START, driving
from relay import in_background
from stand_ins import FOREVER, StandIn, serving
from test_writes import NOBODY

MODEL = ROOT / "sdks/conformance/hospital.json"
FORBIDDEN = b'{"type": "forbidden", "detail": "", "outcome": "not_applied"}'

# With 1 or 2 processors a JVM would not use its common pool.
POOL = "-Djava.util.concurrent.ForkJoinPool.common"
SMALL_POOL = [f"{POOL}.parallelism=4", f"{POOL}.maximumSpares=0"]

UNLOADING_HOST = """
import _ctypes, ctypes, sys, threading

library = ctypes.CDLL(sys.argv[1])
library.inforce_open.restype = ctypes.c_void_p

def serve():
    library.inforce_close(ctypes.c_void_p(library.inforce_open(b"/nowhere")))

thread = threading.Thread(target=serve)
thread.start()
thread.join()
_ctypes.dlclose(library._handle)
print("libinforce_c" in open("/proc/self/maps").read())
"""

# It fills the window, lets one thread queue, and then leaves and tries to enter again at once.
OVERTAKING_HOST = """
import sys, threading, time
from inforce._budget import WINDOW, Window

window = Window()
print(all(window.enter(0) for _ in range(WINDOW)))
waiter = threading.Thread(target=window.enter, args=[60])
waiter.start()
while sys._current_frames()[waiter.ident].f_code.co_name != "wait":
    time.sleep(0.01)
window.leave()
print(window.enter(0))
waiter.join()
window.leave()
print(window.enter(0))
"""

# In these two, the wall clock moves on by 2 hours while the client connects, as if it had slept.
SLEEPING_NODE = """
const { Admin } = require(process.argv[1]);
const { Socket } = require("node:net");
const [connect, now] = [Socket.prototype.connect, Date.now];
Socket.prototype.connect = function (...options) {
  Date.now = () => now() + 7200e3;
  return connect.apply(this, options);
};
new Admin([process.argv[2]], "token").write([]).then(() => process.exit());
"""
SLEEPING_PYTHON = """
import inforce, sys, time

def sleep_on_connecting(event, _, now=time.time):
    if event == "socket.connect":
        time.time = lambda: now() + 7200

sys.addaudithook(sleep_on_connecting)
inforce.Admin([sys.argv[1]], "token").write([])
"""

# A tenth of the burst that a client must land, in a tenth of the usual timeout.
ASYNC_BURST = """
import asyncio, inforce, os, sys

async def burst():
    admin = inforce.Admin([sys.argv[1]], "token", timeout=3)
    writes = [asyncio.create_task(admin.write_async([])) for _ in range(2000)]
    done, _ = await asyncio.wait(writes, timeout=3)
    print(sum(it.exception() is None for it in done), flush=True)
    os._exit(0)

asyncio.run(burst())
"""


def printed_by(*argv):
    ran = subprocess.run(argv, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT, check=True)
    return ran.stdout.split()


def host(*words, flags=SMALL_POOL):
    return printed_by(*JAVA, *STRICT_AND_QUICK_TO_START, *flags, "Hosts", *words)


def test_java_starts_only_a_few_threads_for_a_burst():
    with serving(StandIn(write_seconds=0.5)) as urls:
        outcome, threads = host("burst", *urls)
    assert outcome == "OK" and int(threads) < 30


def test_java_does_not_judge_a_node_by_writes_that_are_still_in_the_client():
    silent = StandIn(write_seconds=FOREVER, probe_seconds=FOREVER)
    with serving(silent, other := StandIn()) as urls:
        assert host("late_threads", *urls) == ["OK"]
    assert silent.writes > 0 and other.writes == 20


def test_java_writes_while_the_common_pool_is_blocked():
    with serving(StandIn()) as urls:
        assert host("blocked_pool", *urls, "30000") == ["OK"]
    assert host("blocked_pool", NOBODY, "500") == ["NOT_APPLIED"]


def test_java_writes_from_a_common_pool_that_has_no_thread_to_spare():
    with serving(StandIn(write_seconds=0.2)) as urls:
        assert host("from_pool", *urls) == ["OK"]


def test_java_doubts_a_write_though_the_jdk_may_send_it_again_unseen():
    bodies = []

    class Node(BaseHTTPRequestHandler):
        """Takes the first request without a reply, and turns down the others."""

        def do_POST(self):
            bodies.append(self.rfile.read(int(self.headers["content-length"])))
            if len(bodies) > 1:
                self.wfile.write(b"HTTP/1.1 403 \r\ncontent-length: %d\r\n\r\n" % len(FORBIDDEN))
                self.wfile.write(FORBIDDEN)

    with ThreadingHTTPServer(("127.0.0.1", 0), Node) as node:
        in_background(node.serve_forever)
        url = f"http://127.0.0.1:{node.server_port}"
        outcome = host("write", url, flags=["-Djdk.httpclient.enableAllMethodRetry=true"])
        node.shutdown()
    assert outcome == ["UNKNOWN"]


def test_java_throws_when_a_check_in_a_store_finds_the_stack_full():
    assert host("deep_stack", MODEL) == ["StackOverflowError"]


def test_java_does_not_drop_a_null_from_a_context():
    assert host("null_context", MODEL) == ["NOT_APPLIED", "UnanswerableException"]


def test_golang_keeps_a_handle_and_a_fake_open_for_their_copies():
    with driving(DRIVERS["golang"], "fake") as driver:
        assert driver.ask("copies") == "allow"


def test_python_gives_the_places_in_its_window_in_order():
    assert printed_by(sys.executable, "-c", OVERTAKING_HOST) == ["True", "False", "True"]


@pytest.mark.xfail(
    strict=True,
    raises=(AssertionError, subprocess.TimeoutExpired),
    reason="write_async has at most 32 writes under way, so these take over 6 s on any machine",
)
def test_known_issue_python_lands_a_burst_within_its_timeout():
    with serving(StandIn(write_seconds=0.1)) as urls:
        assert printed_by(sys.executable, "-c", ASYNC_BURST, *urls) == ["2000"]


@pytest.mark.parametrize(
    "program",
    [
        ["node", "--eval", SLEEPING_NODE, ROOT / "sdks/node"],
        [sys.executable, "-c", SLEEPING_PYTHON],
    ],
    ids=["nodejs", "python"],
)
def test_an_attempts_age_counts_a_sleep_of_the_machine(program):
    with serving(node := StandIn()) as urls:
        printed_by(*program, *urls)
    assert node.ages[0] >= 7200


def test_c99_library_stays_in_memory_when_its_host_unloads_it():
    library = ROOT / "target/debug/libinforce_c.so"
    assert printed_by(sys.executable, "-c", UNLOADING_HOST, library) == ["True"]


def test_a_write_returns_though_every_connection_is_closed_under_it(argv):
    """Writing to such a connection raises SIGPIPE, which ends a C program."""

    def close_all():
        while True:
            listener.accept()[0].close()

    with socket.create_server(("127.0.0.1", 0)) as listener, driving(argv, "fake") as sdk:
        in_background(close_all)
        urls = [f"http://127.0.0.1:{listener.getsockname()[1]}"] * 7
        for _ in range(5):
            assert sdk.write(urls, "token", "id", grant("ana"), timeout_ms=400)[1] == "no_reply"
        listener.shutdown(socket.SHUT_RDWR)
