"""An SDK neither ends the process that it is in, nor depends on what else that process does.

A test of one language has that language's driver in its name, by which its stage selects it.
"""

import re
import socket
import subprocess
import sys
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from cluster import ROOT, TIMEOUT, eventually, grant, started
from drivers import DRIVERS, JAVA, STRICT_AND_QUICK_TO_START, driving
from relay import in_background
from stand_ins import FOREVER, StandIn, serving
from test_writes import NOBODY

MODEL = ROOT / "sdks/conformance/hospital.json"
FALSE_CLOCK = ROOT / "crates/cli/tests/cluster/expiry/clock.c"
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

C_HOST = """
import ctypes, os, resource, sys, time
from concurrent.futures import ThreadPoolExecutor
from ctypes import POINTER, Structure, byref, c_char_p, c_size_t, c_uint32

class Admin(Structure):
    _fields_ = [("urls", POINTER(c_char_p)), ("count", c_size_t), ("token", c_char_p),
                ("pem", c_char_p), ("timeout_ms", c_uint32)]

class Text(Structure):
    _fields_ = [("bytes", c_char_p), ("length", c_size_t)]

library = ctypes.CDLL(sys.argv[1])

def write(nth, token=b"token"):
    admin = Admin((c_char_p * 1)(sys.argv[2].encode()), 1, token)
    request = b'{"id": "%d", "changes": []}' % nth
    return library.inforce_write(byref(admin), Text(request, len(request)), None, None)
"""
C_UNKNOWN = "6"

# Its 200 threads write at once, and then a child that it forks amid more writes. It has 64 files.
BURSTING_HOST = f"""{C_HOST}
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
success = write(0)
with ThreadPoolExecutor(200) as pool:
    print(list(pool.map(write, range(200))).count(success), flush=True)
    parents = pool.submit(write, 200)
    time.sleep(0.2)
    if not (child := os.fork()):
        print(write(201) == success, flush=True)
        os._exit(0)
    os.waitpid(child, 0)
    print(parents.result() == success)
"""

TWO_TOKENS_HOST = f"""{C_HOST}
with ThreadPoolExecutor(20) as pool:
    list(pool.map(write, range(20), [b"ana", b"ben"] * 10))
"""
HOST_WITHOUT_FILES = f"""{C_HOST}
resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
print(write(0))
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


@pytest.mark.parametrize("language", ["java", "python"])
def test_a_node_that_is_slow_to_answer_probes_still_shows_that_another_is_silent(language):
    silent = StandIn(write_seconds=FOREVER, probe_seconds=FOREVER)
    other = StandIn(probe_seconds=0.3)
    with serving(silent, other) as urls, driving(DRIVERS[language], "fake") as client:
        assert client.burst(urls, "token", "ana", 1).in_force == 1
    assert other.first_write_at - silent.first_write_at < 2.9, "it waited for the attempt's timeout"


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


def test_nodejs_refuses_data_that_json_would_drop():
    program = """
    const { Fake } = require(process.argv[1]);
    const store = new Fake().cache.store("s");
    const uses = [
      (it) => store.store("s", { context: it }),
      (it) => store.store("s", { contextualTuples: [{ condition: { name: "c", context: it } }] }),
      (it) => store.check("user:a", "r", "chart:1", { links: it }),
      (it) => store.plan("user:a", "r", "chart", { columns: it }),
    ];
    class Row { get ward() { return "ward:4"; } }
    const values = [undefined, NaN, new Set(["ward:4"]), new Date(NaN), () => "ward:4"];
    const containers = [new Map([["ward", "ward:4"]]), new Row()];
    for (const data of [...containers, ...values.map((ward) => ({ ward }))]) {
      for (const use of uses) require("node:assert").throws(() => use(data), /must be plain data/);
    }
    uses[0]({ at: new Date(), none: null, nested: [Object.create(null)] });
    """
    subprocess.run(["node", "--eval", program, ROOT / "sdks/node"], check=True, timeout=TIMEOUT)


def test_golang_keeps_a_handle_and_a_fake_open_for_their_copies():
    with driving(DRIVERS["golang"], "fake") as driver:
        assert driver.ask("copies") == "allow"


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


def test_java_withholds_a_write_if_the_machine_slept_while_it_connected(tmp_path):
    """Its headers, and so its age, are fixed before there is a connection."""
    subprocess.run(["cc", "-shared", "-fPIC", FALSE_CLOCK, "-o", tmp_path / "clock.so"], check=True)
    clock = ["env", f"LD_PRELOAD={tmp_path}/clock.so", f"AHEAD={tmp_path}/ahead"]
    with socket.create_server(("127.0.0.1", 0), backlog=0) as node:
        port = node.getsockname()[1]
        node.settimeout(TIMEOUT)
        argv = [*clock, *JAVA, "Hosts", "write", f"http://127.0.0.1:{port}"]
        # While this one fills the backlog, the client's connection is left in the state SYN_SENT.
        with socket.create_connection(node.getsockname()) as first, started(argv):
            tables = list(Path("/proc/net").glob("tcp*"))
            eventually(lambda: any(f":{port:04X} 02 " in it.read_text() for it in tables))
            (tmp_path / "ahead").write_text("7200")
            first.close()
            while not (request := whole_request(node)):
                pass
    assert int(re.search(rb"(?i)inforce-age: (\d+)", request)[1]) >= 7200


def whole_request(listener):
    """What the next connection brings, unless it ends before its body does."""
    request = b""
    with listener.accept()[0] as connection, suppress(ConnectionError):
        connection.settimeout(TIMEOUT)
        while more := connection.recv(4096):
            if (request := request + more).endswith(b"}"):
                return request


def test_c99_library_stays_in_memory_when_its_host_unloads_it():
    library = ROOT / "target/debug/libinforce_c.so"
    assert printed_by(sys.executable, "-c", UNLOADING_HOST, library) == ["True"]


def test_c99_calls_share_a_client_among_threads_but_not_with_a_fork():
    library = ROOT / "target/debug/libinforce_c.so"
    with serving(node := StandIn(write_seconds=0.5)) as urls:
        printed = printed_by(sys.executable, "-c", BURSTING_HOST, library, *urls)
    assert printed == ["200", "True", "True"] and node.writes >= 203


def test_c99_calls_that_overlap_each_send_their_own_token():
    library = ROOT / "target/debug/libinforce_c.so"
    with serving(node := StandIn(write_seconds=0.5)) as urls:
        printed_by(sys.executable, "-c", TWO_TOKENS_HOST, library, *urls)
    assert all(node.bearers.count(it) >= 10 for it in [b"Bearer ana", b"Bearer ben"])


def test_c99_doubts_a_write_that_it_cannot_start_since_its_id_may_have_been_sent():
    library = ROOT / "target/debug/libinforce_c.so"
    assert printed_by(sys.executable, "-c", HOST_WITHOUT_FILES, library, NOBODY) == [C_UNKNOWN]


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
