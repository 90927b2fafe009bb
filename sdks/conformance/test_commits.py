"""Conformance tests of the wait for a database's commit. The test plays the feed."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import fetch
from drivers import DRIVERS

USERS = {"directly_related_user_types": [{"type": "user"}]}
WARD = {
    "type": "ward",
    "relations": {"nurse": {"this": {}}},
    "metadata": {"relations": {"nurse": USERS}},
}
MODEL = {"schema_version": "1.1", "type_definitions": [{"type": "user"}, WARD]}


@pytest.mark.parametrize("argv", [it for it in DRIVERS if it != "c99"], indirect=True)
def test_a_wait_for_a_commit_ends_with_the_answer_of_its_feed(sdk, cluster, ana):
    cluster.write({"op": "create_store", "name": ana})
    cluster.write({"op": "write_model", "store": ana, "definition": MODEL})
    claim = {"op": "claim_source", "source": ana, "store": ana, "relations": ["ward#nurse"]}
    claimed = cluster.write(claim)
    in_force = {"lsn": "1/A0", "token": claimed["token"], "bad_rows": 2}
    # Nothing listens at the first.
    urls = f"http://127.0.0.1:2,{cluster.urls[0]}"

    def wait(server, **more):
        report = {"source": ana, "claim": claimed["position"], "bad_rows": 2}
        headers = {"Authorization": f"Bearer {cluster.token}"}
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(sdk.ask, "commit", cluster.token, urls, ana, server)
            while not waiting.done():
                body = json.dumps(report).encode()
                status, _, question = fetch(f"{cluster.urls[0]}/v1/sources/reports", headers, body)
                if status == 200:
                    answer = {"round": json.loads(question)["round"], "in_force": in_force}
                    report["answer"] = answer | {"server": "1.000000"} | more
            return waiting.result()

    for right in ("1.000000", "1/A0@1.000000", "any_server"):
        assert wait(right) == f"1/A0 {claimed['token']} 2"
    assert wait("2.000000") == wait("1/A1@1.000000") == "not_applied conflict"
    assert wait("1/A0") == wait("") == "unknown bad_request"
    assert wait("1.000000", gaps=[{"detail": "a partition"}]) == "unknown precondition_failed"
    assert sdk.ask("commit", cluster.token, urls, "none", "1.000000") == "unknown not_found"
    assert sdk.ask("commit", cluster.token, "fake", ana, "1.000000") == "not_applied not_found"
