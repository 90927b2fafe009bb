"""Conformance test of the decision log, run against every language's SDK."""

import json

import pytest
from cluster import TIMEOUT, grant
from drivers import driving

LONG_MS = TIMEOUT * 1000 // 2


@pytest.mark.parametrize("setting", ["DECISION_LOG", "INFORCE_DECISION_LOG"])
def test_each_check_is_recorded_once_across_polls_a_fork_and_the_exit(
    argv, cluster, ana, tmp_path, setting
):
    written = cluster.write(grant(ana))
    never = "999999999-" + written["token"].split("-")[1]
    with driving(argv, cluster.cache, **{setting: str(tmp_path)}) as sdk:
        position = int(sdk.check(ana, wait_ms=LONG_MS)[1])
        assert sdk.ask("fork") == "child"
        assert sdk.check("child", wait_ms=LONG_MS)[0] == "deny"
        assert sdk.ask("exit") == "parent"
        assert sdk.check("polled", token=never, wait_ms=30)[0] == "not_current"
        assert sdk.many([("many", "read", "ward/4")], token=never, wait_ms=30)[0] == "not_current"
        assert sdk.check("last", token=never)[0] == "not_current"
        sdk.finish()

    lines = [json.loads(it) for file in tmp_path.iterdir() for it in file.read_text().splitlines()]
    lines.sort(key=lambda line: line["time"])
    refused = [(subject, "refused") for subject in ["polled", "many", "last"]]
    expected = [(ana, "allow"), ("child", "deny"), *refused]
    assert [(line["subject"], line["decision"]) for line in lines] == expected
    assert lines[0]["position"] == position
    assert lines[0]["pid"] == lines[2]["pid"] != lines[1]["pid"]
