"""Each page of middleware serves, forbids and refuses when it should."""

import email
import subprocess
import uuid
from pathlib import Path

import pytest
from cluster import eventually, fetch, grant, revoke, started
from drivers import BUILT, JAVA

SERVERS = {
    "nodejs": ["node", Path(__file__).parent / "node/server.mjs"],
    "golang": [BUILT / "go-server"],
    "java": [*JAVA, "Requires"],
}


@pytest.fixture(params=[*SERVERS, "c99"])
def get(request, cluster):
    """Asks for ward 4's chart as a user, and returns the status, the headers and the body."""

    def cgi(user):
        given = {"INFORCE_CACHE": cluster.cache, "REMOTE_USER": user, "PATH_INFO": "/ward/4"}
        reply = email.message_from_bytes(subprocess.check_output(BUILT / "c-guard", env=given))
        return int(reply["Status"]), reply, reply.get_payload(decode=True)

    if request.param == "c99":
        yield cgi
        return
    argv = [*SERVERS[request.param], cluster.cache]
    with started(argv, stdout=subprocess.PIPE, text=True) as server:
        url = server.stdout.readline().strip()
        yield lambda user: fetch(f"{url}/ward/4", {"Remote-User": user})


def test_it_serves_forbids_and_refuses(cluster, get):
    zoe = f"Zoë {uuid.uuid4()}"

    def answer(user):
        status, _, body = eventually(lambda: (reply := get(user))[0] != 503 and reply)
        return status, body

    cluster.write(grant(zoe))
    assert answer(zoe.encode()) == (200, b"the chart\n")
    assert answer(b"\xff") == answer(b"") == (400, b"")
    with cluster.frozen(cluster.agent):
        cluster.write(revoke(zoe))
        status, headers, body = get(zoe.encode())
        assert (status, headers["Retry-After"], body) == (503, "1", b"")
    assert answer(zoe.encode()) == (403, b"")


def test_a_panic_reaches_c99_as_a_status():
    """With no INFORCE_CACHE the guard's handle is NULL, at which the library panics."""
    guard = subprocess.run(BUILT / "c-guard", env={}, capture_output=True, check=True)
    assert b"panicked" in guard.stderr and b"Status: 500" in guard.stdout


def test_each_guard_of_nodejs_asks_its_own_cache(cluster):
    program = f"""
        const {{ requires }} = await import("{SERVERS["nodejs"][1].as_uri()}");
        const cache = (it) => ({{ forRequest: () => ({{ checkWaiting: async () => it }}) }});
        const [site, store] = [true, false].map((it) => requires(cache(it), "read", () => "a"));
        const request = {{ headers: {{}} }};
        const response = {{ writeHead: (status) => process.exit(status === 403 ? 0 : 1) }};
        await site(request, response, () => store(request, response, () => process.exit(1)));
    """
    argv = ["node", "--input-type=module", "--eval", program, "-", cluster.cache]
    subprocess.run(argv, check=True, timeout=60)
