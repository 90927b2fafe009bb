"""A contractor is revoked while eight workers serve them. Nothing is served afterwards."""

import json
import os
import socket
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path

import inforce
import pytest
from cluster import BINARY, eventually, fetch, running, started
from inforce import change

CLIENTS = 16
HERE = Path(__file__).parent


@contextmanager
def serving(directory, **environment):
    """The application's URL, and a log of which worker answered whom, and how."""
    log = directory / "access"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        argv = [sys.executable, "-m", "gunicorn", "app:app", f"--bind=fd://{listener.fileno()}"]
        argv += [f"--access-logfile={log}", "--access-logformat=%({remote-user}i)s %(s)s %(p)s"]
        argv += [f"--pythonpath={HERE}", f"--config={HERE}/gunicorn.conf.py"]
        with started(
            argv, cwd=directory, env=os.environ | environment, pass_fds=[listener.fileno()]
        ):
            url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            eventually(lambda: fetch(f"{url}/charts", {})[0] == 401)
            yield url, log


def reaching(cluster, database_url):
    """The application's variables."""
    return {
        "INFORCE_CACHE": cluster.cache,
        "INFORCE_URL": ",".join(cluster.urls),
        "INFORCE_TOKEN": cluster.token,
        "DATABASE_URL": database_url,
    }


@pytest.fixture(scope="module")
def cluster(database_url):
    """Each database needs a store of its own."""
    with running() as cluster:
        yield cluster


@pytest.fixture(scope="module")
def admin(cluster, create_store, database_url):
    admin = inforce.Admin(cluster.urls, cluster.token)
    create_store(admin, database_url)
    admin.write([change.write_tuple("ehr", "user:Zoë", "nurse", "ward:4")])
    return admin


@pytest.fixture(scope="module")
def site(cluster, admin, database_url, directory, tmp_path_factory):
    """It has one chart, on ward 4."""
    feed = [BINARY, "sync", directory / "charts.toml", "--cluster", cluster.directory]
    with (
        serving(tmp_path_factory.mktemp("run"), **reaching(cluster, database_url)) as (url, log),
        nullcontext() if database_url.startswith("sqlite") else started(feed),
    ):
        # An admission waits for the feed, which must have made itself known.
        root = {"Authorization": f"Bearer {cluster.token}"}
        if not database_url.startswith("sqlite"):
            eventually(lambda: b"charts" in fetch(f"{cluster.urls[0]}/v1/sources", root)[2])
        admission = f"{url}/charts", {"Remote-User": "Zoë".encode()}, b"patient=Okafor&ward=4"
        eventually(lambda: fetch(*admission)[0] == 201)
        yield url, log


@contextmanager
def load(url, user):
    """Yields a growing list of when each request was sent, its status, and its Retry-After."""
    replies, enough = [], threading.Event()

    def client():
        while not enough.is_set():
            sent = time.monotonic()
            status, headers, body = fetch(url, {"Remote-User": user})
            # An empty list is a denial.
            status = 403 if body.strip() == b"[]" else status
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
def test_nothing_is_served_after_the_revocation(cluster, admin, site, agent):
    (url, log), contractor = site, f"contractor-{uuid.uuid4().hex}"

    def every_worker_has_answered(status):
        lines = set(log.read_text().splitlines())
        return sum(line.startswith(f"{contractor} {status} ") for line in lines) == 8

    admin.write([change.write_tuple("ehr", f"user:{contractor}", "nurse", "ward:4")])
    with load(f"{url}/charts/1", contractor) as charts, load(f"{url}/charts", contractor) as lists:
        eventually(lambda: every_worker_has_answered(200))
        eventually(lambda: all(200 in (it[1] for it in each) for each in (charts, lists)))
        with cluster.frozen(cluster.agent) if agent == "frozen" else nullcontext():
            admin.write([change.revoke_all(contractor)], reason="contract ended")
            revoked, counts = time.monotonic(), (len(charts), len(lists))
            eventually(lambda: len(charts) > counts[0] + 500 and len(lists) > counts[1] + 500)
        eventually(lambda: every_worker_has_answered(403))

    for replies in (charts, lists):
        afterwards = {(status, retry) for sent, status, retry in replies if sent > revoked}
        assert afterwards <= {(403, None), (503, "1")}
        assert agent == "healthy" or (503, "1") in afterwards


def test_the_list_holds_only_the_charts_that_one_may_read(site):
    def listed(user):
        status, _, body = fetch(f"{site[0]}/charts", {"Remote-User": user.encode()})
        return status == 200 and body

    assert json.loads(eventually(lambda: listed("Zoë"))) == [
        {"id": 1, "patient": "Okafor", "ward": 4}
    ]
    assert json.loads(eventually(lambda: listed("Zoe"))) == []
