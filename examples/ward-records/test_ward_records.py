"""A contractor is revoked while eight workers serve them. Nothing is served afterwards."""

import json
import os
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path

import inforce
import pytest
from cluster import eventually, fetch, started
from inforce import change

CLIENTS = 16


@pytest.fixture(scope="module")
def site(cluster, tmp_path_factory):
    """The application's URL, and a log of which worker answered whom, and how."""
    log = tmp_path_factory.mktemp("gunicorn") / "access"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        argv = [sys.executable, "-m", "gunicorn", "app:app", f"--bind=fd://{listener.fileno()}"]
        argv += [f"--access-logfile={log}", "--access-logformat=%({remote-user}i)s %(s)s %(p)s"]
        environment = os.environ | {"INFORCE_CACHE": cluster.cache}
        with started(
            argv, cwd=Path(__file__).parent, env=environment, pass_fds=[listener.fileno()]
        ):
            url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            eventually(lambda: fetch(f"{url}/wards", {})[0] == 401)
            yield url, log


@contextmanager
def load(url, user):
    """Yields a growing list of when each request was sent, its status, and its Retry-After."""
    replies, enough = [], threading.Event()

    def client():
        while not enough.is_set():
            sent = time.monotonic()
            status, headers, _ = fetch(url, {"Remote-User": user})
            replies.append((sent, status, headers.get("Retry-After")))

    with ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(client) for _ in range(CLIENTS)]
        try:
            yield replies
        finally:
            enough.set()
    for each in clients:
        each.result()


@pytest.mark.parametrize("agent", ["healthy", "frozen"])
def test_nothing_is_served_after_the_revocation(cluster, site, agent):
    (url, log), contractor = site, f"contractor-{agent}"
    admin = inforce.Admin(cluster.urls, cluster.token)

    def every_worker_has_answered(status):
        lines = set(log.read_text().splitlines())
        return sum(line.startswith(f"{contractor} {status} ") for line in lines) == 8

    admin.write([change.grant(contractor, "read", "ward/4")])
    with load(f"{url}/wards/4", contractor) as replies:
        eventually(lambda: every_worker_has_answered(200))
        with cluster.frozen(cluster.agent) if agent == "frozen" else nullcontext():
            admin.write([change.revoke_all(contractor)], reason="contract ended")
            revoked, count = time.monotonic(), len(replies)
            eventually(lambda: len(replies) > count + 500)
        eventually(lambda: every_worker_has_answered(403))

    afterwards = {(status, retry) for sent, status, retry in replies if sent > revoked}
    assert afterwards <= {(403, None), (503, "1")}
    assert agent == "healthy" or (503, "1") in afterwards


def test_the_list_holds_only_the_wards_that_one_may_read(cluster, site):
    inforce.Admin(cluster.urls, cluster.token).write([change.grant("Zoë", "read", "ward/5")])

    def listed():
        status, _, body = fetch(f"{site[0]}/wards", {"Remote-User": "Zoë".encode()})
        return status == 200 and body

    assert json.loads(eventually(listed)) == [5]
