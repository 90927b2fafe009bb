"""A real cluster for the tests and the benchmark, driven as a user would drive it."""

import json
import os
import signal
import socket
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
import uuid
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest

ROOT = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("INFORCE_BINARY", ROOT / "target/debug/inforce")

# Seconds to wait for what is bound to happen. No test measures speed by it.
TIMEOUT = 60

# Users get adaptive leases. INFORCE_TEST_LEASES=fixed runs the same tests with fixed ones.
LEASES = {"adaptive": [], "fixed": ["--lease", "1s"]}
LEASE_FLAGS = LEASES[os.environ.get("INFORCE_TEST_LEASES", "adaptive")]


class Cluster:
    """Three nodes, and the first of the servers."""

    def __init__(self, file, stack):
        self.directory = file.parent
        description = json.loads(file.read_text())
        self.token, self.nodes = description["token"], description["nodes"]
        self.urls = [node["url"] for node in self.nodes]
        self.agent = description["servers"][0]
        self.cache = self.agent["cache"]
        self._stack = stack

    def write(self, *changes, node=-1, **request):
        body = {"id": uuid.uuid4().hex, "changes": changes, **request}
        return eventually(lambda: self._post(f"{self.urls[node]}/v1/changes", body))

    def allows(self, subject, action, resource):
        """The agent's own answer, once it has one."""
        body = {"subject": subject, "action": action, "resource": resource}
        reply = eventually(lambda: self._post(f"{self.agent['url']}/v1/check", body))
        return reply["decision"] == "allow"

    @contextmanager
    def frozen(self, member):
        def stands_still():
            threads = Path(f"/proc/{member['pid']}/task").glob("*/status")
            with suppress(FileNotFoundError, ProcessLookupError):  # A thread has just ended.
                return all("State:\tT" in thread.read_text() for thread in threads)

        os.kill(member["pid"], signal.SIGSTOP)
        try:
            # One thread gets the signal, and the others run on until that one is scheduled.
            eventually(stands_still)
            yield
        finally:
            os.kill(member["pid"], signal.SIGCONT)

    @contextmanager
    def nodes_frozen(self):
        """No check gets a proof meanwhile, although its lease still runs."""
        with ExitStack() as stack:
            for node in self.nodes:
                stack.enter_context(self.frozen(node))
            yield
        self.allows("bo", "read", "it")

    @contextmanager
    def agent_killed(self, *successors_flags):
        os.kill(self.agent["pid"], signal.SIGKILL)
        try:
            yield
        finally:
            successor = started([*self.agent["argv"], *successors_flags], stderr=subprocess.DEVNULL)
            self.agent["pid"] = self._stack.enter_context(successor).pid

    @contextmanager
    def agent_given(self, *flags):
        def is_gone():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", urlsplit(self.agent["url"]).port))

        with self.agent_killed(*flags):
            eventually(is_gone)
        try:
            yield
        finally:
            with self.agent_killed():
                eventually(is_gone)

    def _post(self, url, body):
        """The reply, or None if it is worth asking again."""
        headers = {"Authorization": f"Bearer {self.token}"}
        status, _, reply = fetch(url, headers, json.dumps(body).encode())
        assert status in (200, 503, None), reply
        return json.loads(reply) if status == 200 else None


@contextmanager
def running(inforce=(BINARY,), servers=1, flags=LEASE_FLAGS):
    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="inforce-sdk-"))
        argv = [*inforce, "up", "--dir", directory, "--servers", str(servers), *flags]
        up = stack.enter_context(started(argv, stdout=subprocess.DEVNULL))
        file = Path(directory, "cluster.json")
        eventually(lambda: file.exists() or up.poll() is not None)
        yield Cluster(file, stack)


@pytest.fixture(scope="session")
def cluster():
    with running() as cluster:
        yield cluster


@contextmanager
def started(argv, **options):
    with subprocess.Popen(argv, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def fetch(url, headers, body=None):
    """The status, headers and body of the reply. The status is None if nothing listens."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        reply = opener.open(urllib.request.Request(url, body, headers), timeout=TIMEOUT)
    except urllib.error.HTTPError as error:
        reply = error
    except urllib.error.URLError:
        return None, {}, b""
    with reply:
        return reply.status, reply.headers, reply.read()


def eventually(attempt):
    deadline = time.monotonic() + TIMEOUT
    while not (result := attempt()):
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.02)
    return result


def grant(subject, action="read", resource="ward/4"):
    return {"op": "grant", "subject": subject, "action": action, "resource": resource}


def revoke(subject, action="read", resource="ward/4"):
    return {**grant(subject, action, resource), "op": "revoke"}
