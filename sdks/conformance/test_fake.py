"""Conformance tests of the fake. Its driver always runs without /proc and /dev/shm."""

import itertools
import random

import pytest
from cluster import grant
from drivers import driving
from test_checks import LONG_MS
from test_writes import mixed_changes, plain

CENTURY_MS = 100 * 365 * 86_400_000
OPS = ["grant", "until", "revoke", "revoke_all", "suspend", "resume", "resume", "join", "leave"]
OPS += ["define_role", "set_parent", "unset_parent"]


@pytest.fixture
def fake(bare_argv):
    with driving(bare_argv, "fake") as driver:
        yield driver


def write(fake, id, *changes):
    return fake.write(["fake"], "", id, *changes)


def test_it_grants_and_revokes(fake):
    assert fake.check("看護師 😀") == ["deny", "0"]
    assert fake.fake("grant", "看護師 😀", "read", "ward/4") == "done"
    assert fake.check("看護師 😀") == ["allow", "1"]
    assert fake.fake("revoke", "看護師 😀", "read", "ward/4") == "done"
    assert fake.check("看護師 😀") == ["deny", "2"]
    for name in ["", "a~", "x" * 1025]:
        assert fake.fake("grant", name, "read", "ward/4") == "not_applied bad_request"
        assert fake.check(name) == ["bad_argument", "bad_name"]


def test_it_refuses_when_told_to_and_takes_writes_meanwhile(fake):
    for reason in ["no_majority", "starting", "catching_up"]:
        assert fake.fake("refuse", reason) == "done"
        assert fake.check("ana") == ["not_current", reason]
        assert fake.many([("ana", "read", "ward/4")], wait_ms=10) == ["not_current", reason]
    _, position, token = write(fake, "1", grant("ana"))
    assert fake.fake("recover") == "done"
    assert fake.fake("refuse", "misspelt") == "bad_argument bad_setting"
    assert fake.check("ana", token=token) == ["allow", position]


def test_a_grant_expires_when_its_clock_is_advanced(fake):
    write(fake, "1", {**grant("ana"), "op": "until"}, grant("bo"))
    assert fake.fake("advance", -1) == "bad_argument bad_setting"
    assert fake.check("ana")[0] == "allow"
    assert fake.fake("advance", CENTURY_MS) == "done"
    assert [fake.check(it)[0] for it in ("ana", "bo")] == ["deny", "allow"]


def test_a_forked_child_has_a_fake_of_its_own(argv):
    with driving(argv, "fake") as fake:
        write(fake, "1", grant("bo"), {**grant("bo"), "op": "suspend"})
        assert fake.ask("fork") == "child"
        write(fake, "2", grant("ana"))
        assert fake.check("ana")[0] == "allow"
        assert fake.ask("exit") == "parent"
        assert fake.check("ana")[0] == "deny"


def test_it_agrees_with_a_cluster_on_every_write_and_check(fake, sdk, cluster, ana):
    chance, names = random.Random(1), [f"{ana}/{number}" for number in range(6)]
    questions, outcomes, answers = list(itertools.product(names, repeat=3)), set(), set()
    for _ in range(150):
        id = f"{ana}/{chance.randrange(1000)}"
        ops = chance.choices(OPS, k=chance.randint(1, 3))
        changes = [{**grant(*chance.choices(names, k=3)), "op": op} for op in ops]
        real = sdk.write(cluster.urls, cluster.token, id, *changes)
        outcome = "in_force" if real[0] == "in_force" else " ".join(real)
        assert " ".join(write(fake, id, *changes)).startswith(outcome), changes
        verdicts = sdk.many(questions, wait_ms=LONG_MS)[::2]
        assert fake.many(questions)[::2] == verdicts, changes
        outcomes.add(outcome.split()[-1])
        answers.add(tuple(verdicts))
    assert outcomes == {"in_force", "id_reused", "unknown_subject", "lifts_lockout"}
    assert len(answers) > 30, "the changes made too little difference to prove anything"


def test_it_agrees_with_a_cluster_on_receipts(fake, sdk, cluster, ana):
    def join(subject, group):
        return {**grant(subject, resource=group), "op": "join"}

    setup = [grant(f"{ana}/team"), join(ana, f"{ana}/team"), join(f"{ana}/old", f"{ana}/firm")]
    sdk.write(cluster.urls, cluster.token, f"{ana}/setup", *setup)
    write(fake, f"{ana}/setup", *setup)
    for mode in ("dry", "real"):
        real = plain(sdk.receipt(cluster.urls[0], cluster.token, *mixed_changes(ana), mode=mode))
        assert plain(fake.receipt("fake", "", *mixed_changes(ana), mode=mode)) == real
        assert real["stillallowed"] and real["stilldenied"]
