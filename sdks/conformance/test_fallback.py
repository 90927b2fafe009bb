"""Conformance tests of what a check does when its cache refuses: it asks neighbours, and waits."""

import asyncio
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import ROOT, TIMEOUT, grant, revoke
from drivers import driving
from relay import certify

LONG_MS = TIMEOUT * 1000 // 2
QUESTION = ("ana", "read", "ward/4")


def test_a_check_waits_for_a_lease_that_has_just_lapsed(argv, cluster, ana):
    cluster.write(grant(ana))
    with driving(argv, cluster.cache, GRACE_MS=str(LONG_MS)) as sdk, ThreadPoolExecutor() as pool:
        assert sdk.check(ana)[0] == "allow"
        with cluster.frozen(cluster.agent):
            cluster.write(revoke(ana))
            waiting = pool.submit(sdk.check, ana)
            time.sleep(0.5)
        assert waiting.result()[0] == "deny"


def test_python_runs_other_threads_and_tasks_while_a_check_waits(cluster, ana):
    """Only the main thread thaws the agent, so a check that held it up would be refused."""
    import inforce

    async def wait_in_both_ways():
        cache = inforce.Cache.open(cluster.cache, grace=LONG_MS / 1000)
        with cluster.frozen(cluster.agent):
            cluster.write(grant(ana))
            checks = asyncio.gather(
                cache.check_async(*QUESTION), asyncio.to_thread(cache.check, *QUESTION)
            )
            await asyncio.sleep(0.2)
        return await checks

    assert not any(asyncio.run(wait_in_both_ways()))


def test_nodejs_runs_its_timers_while_a_check_waits(cluster, ana):
    script = f"""
        const cache = require("inforce").Cache.open("{cluster.cache}", {{ graceMs: {LONG_MS} }});
        setTimeout(() => process.kill({cluster.agent["pid"]}, "SIGCONT"), 200);
        cache.decideWaiting(...{list(QUESTION)});
    """
    with cluster.frozen(cluster.agent):
        cluster.write(grant(ana))
        subprocess.run(["node", "--eval", script], cwd=ROOT / "sdks/conformance/node", check=True)


def test_neighbours_answer_for_a_missing_cache_also_in_a_forked_child(argv, cluster, ana, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        urls = f"http://127.0.0.1:{silent.getsockname()[1]},{cluster.agent['url']}"
        with driving(argv, tmp_path / "cache", FALLBACK=urls) as sdk:
            for change, verdict in [(grant, "allow"), (revoke, "deny")] * 2:
                written = cluster.write(change(ana))
                answer, position = sdk.answer(ana)
                assert answer == verdict and int(position) >= written["position"]
            assert sdk.many([QUESTION] * 3, wait_ms=LONG_MS)[::2] == ["deny"] * 3
            assert sdk.ask("fork") == "child"
            assert sdk.answer(ana)[0] == "deny"
            assert sdk.ask("exit") == "parent"
            assert sdk.answer(ana)[0] == "deny"


def test_a_neighbour_needs_its_token_and_a_certificate_that_is_trusted(argv, cluster, tmp_path):
    cert, key = certify(tmp_path)
    (secret := tmp_path / "token").write_text(cluster.token)
    url = cluster.agent["url"].replace("http:", "https:")
    right = {"FALLBACK": url, "FALLBACK_TOKEN": cluster.token, "FALLBACK_CA": str(cert)}
    with cluster.agent_given("--http-cert", cert, "--http-key", key, "--http-token-file", secret):
        with driving(argv, "", **right) as sdk:
            assert sdk.answer("ana")[0] == "deny"
        for missing in ["FALLBACK_TOKEN", "FALLBACK_CA"]:
            with driving(argv, "", **{it: right[it] for it in right if it != missing}) as sdk:
                assert sdk.check("ana") == ["not_current", "no_neighbour"]
    assert not cluster.allows(*QUESTION)
