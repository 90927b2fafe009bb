"""One request's checks share a proof, and a handle that outlives its request stays safe."""

import json
import time

import pytest
from cluster import eventually, fetch, grant, revoke, running
from drivers import driving

# As the manual says.
PROOF_SERVES_FOR = 1
PROOFS = "inforce_agent_proofs_total "


@pytest.fixture(scope="module")
def cluster():
    """Its leases outlast a proof."""
    with running(flags=["--lease", "1900ms", "--clock", "none"]) as cluster:
        yield cluster


def warmed(sdk, cluster, ana):
    cluster.write(grant(ana))
    assert sdk.answer(ana)[0] == "allow"
    return sdk


def kinds_of_call(sdk, ana):
    """The first word of a check, of many, of those on an event loop, with a row, and of a plan."""
    question = ana, "read", "ward/4"
    planned = sdk.ask("plan", "", 0, ana, "read", "ward/", "tree").split()[0]
    return {
        sdk.check(ana)[0],
        sdk.many([question] * 2)[0],
        *sdk.crowd(3, ana)[0],
        sdk.ask("linked", *question, "", "site/1").split()[0],
        "allow" if planned.isdigit() else planned,
    }


def test_after_its_proof_a_request_needs_nobody(sdk, cluster, ana):
    assert kinds_of_call(warmed(sdk, cluster, ana), ana) == {"allow"}
    sdk.request()
    assert sdk.check(ana)[0] == "allow"
    with cluster.nodes_frozen():
        assert kinds_of_call(sdk, ana) == {"allow"}
        sdk.request()
        assert sdk.check(ana, wait_ms=1)[0] == "not_current", "it took another request's proof"


def test_the_proof_travels_before_the_first_check(sdk, cluster, ana):
    warmed(sdk, cluster, ana).request()
    # Every node that has answered this later check has answered the request too.
    assert cluster.allows(ana, "read", "ward/4")
    time.sleep(0.1)
    with cluster.nodes_frozen():
        assert sdk.check(ana)[0] == "allow"


def test_a_request_that_is_kept_sees_writes_and_proves_again(sdk, cluster, ana):
    warmed(sdk, cluster, ana).request()
    assert sdk.check(ana)[0] == "allow"
    cluster.write(revoke(ana))
    assert sdk.answer(ana)[0] == "deny"
    time.sleep(PROOF_SERVES_FOR)
    with cluster.nodes_frozen():
        assert sdk.check(ana, wait_ms=1)[0] == "not_current"
    assert sdk.answer(ana)[0] == "deny"


def test_a_request_obeys_the_lease_although_it_has_its_proof(argv, ana):
    with running(flags=["--lease", "300ms", "--clock", "none"]) as cluster:
        with driving(argv, cluster.cache) as sdk:
            warmed(sdk, cluster, ana).request()
            assert sdk.answer(ana)[0] == "allow"
            with cluster.frozen(cluster.agent):
                cluster.write(revoke(ana))
                assert sdk.check(ana, wait_ms=1)[0] == "not_current"


def test_threads_and_a_forked_child_may_use_a_request(sdk, cluster, ana):
    warmed(sdk, cluster, ana).request()
    replies = sdk.ask("threads", 50, "check", "", 0, ana, "read", "ward/4").split("\t")
    assert {it.split()[0] for it in replies if it} == {"allow"}
    sdk.request()
    assert sdk.ask("fork") == "child"
    assert sdk.answer(ana)[0] == "allow"
    cluster.write(revoke(ana))
    assert sdk.answer(ana)[0] == "deny"
    assert sdk.ask("exit") == "parent"
    assert sdk.answer(ana)[0] == "deny"


def test_a_request_may_begin_with_no_cache_or_at_the_fake(argv, cluster, ana, tmp_path):
    cluster.write(grant(ana))
    with driving(argv, tmp_path / "cache") as sdk:
        sdk.request()
        assert sdk.check(ana) == ["not_current", "no_cache"]
        (tmp_path / "cache").symlink_to(cluster.cache)
        assert eventually(lambda: sdk.check(ana)[0] == "allow")
    with driving(argv, "fake") as sdk:
        sdk.fake("grant", ana, "read", "ward/4")
        sdk.request()
        assert sdk.check(ana)[0] == "allow"
        sdk.fake("revoke", ana, "read", "ward/4")
        assert sdk.check(ana)[0] == "deny"
        sdk.fake("refuse", "no_majority")
        assert sdk.check(ana) == ["not_current", "no_majority"]


def test_each_call_from_python_to_the_agents_port_takes_one_proof(cluster, ana):
    def proofs():
        lines = fetch(f"{cluster.agent['url']}/metrics", {})[2].decode().splitlines()
        return next(int(it.split()[1]) for it in lines if it.startswith(PROOFS))

    cluster.write(grant(ana))
    assert cluster.allows(ana, "read", "ward/4")
    check = {"subject": ana, "action": "read", "resource": "ward/4"}
    for route, body in [
        ("checks", {"checks": [check] * 1000}),
        ("plan", {"subject": ana, "action": "read", "type": "ward/"}),
        ("holds", {**check, "resource": "ward/5"}),
    ]:
        before = proofs()
        for _ in range(20):
            url = f"{cluster.agent['url']}/v1/{route}"
            assert fetch(url, {}, json.dumps(body).encode())[0] == 200
        assert 0 < proofs() - before <= 20, route
