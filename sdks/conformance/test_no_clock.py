"""Conformance tests on a server that trusts no clock, where every check makes a round trip."""

import asyncio
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import LEASE_FLAGS, ROOT, TIMEOUT, eventually, grant, revoke, running
from drivers import driving

# These run again here, against this file's cluster.
from test_checks import *  # noqa: F403
from test_decision_log import *  # noqa: F403
from test_hosts import printed_by
from test_plans import *  # noqa: F403

# Opening a FIFO holds the pool's only thread.
NODE_WITH_A_BUSY_POOL = """
const [, sdk, path, fifo] = process.argv;
const fs = require("node:fs");
fs.open(fifo, () => {});
require(sdk).Cache.open(path).checkWaiting("bo", "read", "it").then((allowed) => {
  console.log(allowed);
  fs.openSync(fifo, "w");
});
"""


@pytest.fixture(scope="module")
def cluster():
    with running(flags=[*LEASE_FLAGS, "--clock", "none"]) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def long_leases():
    """Once this one's nodes are frozen, a round trip goes on for over 1 s."""
    with running(flags=["--lease", "1900ms", "--clock", "none"]) as cluster:
        yield cluster


def test_checks_that_may_not_wait_are_answered_and_current(argv, long_leases, ana, tmp_path):
    with driving(argv, long_leases.cache, DECISION_LOG=str(tmp_path)) as sdk:
        for change, verdict in [(grant, "allow"), (revoke, "deny")] * 5:
            long_leases.write(change(ana))
            assert sdk.crowd(100, ana)[0] == {verdict}
        sdk.finish()
    lines = [json.loads(it) for file in tmp_path.iterdir() for it in file.read_text().splitlines()]
    assert sorted(line["decision"] for line in lines) == ["allow"] * 500 + ["deny"] * 500


def test_a_round_trip_holds_up_no_other_work_and_few_threads(argv, long_leases, ana):
    with driving(argv, long_leases.cache, GOMAXPROCS="4") as sdk, ThreadPoolExecutor() as pool:
        eventually(lambda: sdk.crowd(1, ana)[0] == {"deny"})
        before = sdk.threads()
        with long_leases.nodes_frozen():
            crowd = pool.submit(sdk.crowd, 500, ana)
            time.sleep(0.3)
            assert sdk.threads() - before < 30
            verdicts, ticks = crowd.result()
        assert verdicts == {"not_current"}, "it went by the clock"
        assert ticks > 20


def test_python_releases_the_gil_and_needs_no_idle_executor(long_leases):
    import inforce

    cache = inforce.Cache.open(long_leases.cache)

    async def with_busy_executor():
        loop, answered = asyncio.get_running_loop(), threading.Event()
        loop.set_default_executor(ThreadPoolExecutor(1))
        busy = loop.run_in_executor(None, answered.wait, TIMEOUT)
        assert not await cache.check_async("bo", "read", "it")
        answered.set()
        assert await busy

    asyncio.run(with_busy_executor())
    with long_leases.nodes_frozen(), ThreadPoolExecutor() as pool:
        check, ticks = pool.submit(cache.check, "bo", "read", "it", wait=0), 0
        while not check.done():
            time.sleep(0.001)
            ticks += 1
    assert isinstance(check.exception(), inforce.NotCurrent) and ticks > 20


def test_nodejs_needs_no_idle_pool(long_leases, tmp_path):
    os.mkfifo(fifo := tmp_path / "fifo")
    node = ["env", "UV_THREADPOOL_SIZE=1", "node", "--eval", NODE_WITH_A_BUSY_POOL]
    assert printed_by(*node, ROOT / "sdks/node", long_leases.cache, fifo) == ["false"]
