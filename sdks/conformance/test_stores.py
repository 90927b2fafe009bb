"""Conformance tests of stores: from shared memory, over HTTP, by a neighbour and in the fake."""

import json
import subprocess
import uuid
from pathlib import Path

import pytest
from cluster import TIMEOUT, grant
from drivers import JAVA, driving
from test_checks import LONG_MS
from test_fake import CENTURY_MS
from test_writes import plain

MODEL = json.loads(Path(__file__).with_name("hospital.json").read_text())
PATIENT = "patient:17"


class Hospital:
    """A new store with the model, which a driver both writes to and checks."""

    def __init__(self, sdk, urls, bearer):
        self.sdk, self.admin, self.name = sdk, (urls, bearer), f"hospital-{uuid.uuid4().hex}"
        self.nurse = uuid.uuid4().hex
        self.user = f"user:{self.nurse}"
        sdk.store(self.name)
        assert self.ask("reader") == "unanswerable no_store"
        (self.id,) = self.write("create_store")
        assert self.ask("reader") == "unanswerable no_model"
        (self.model,) = self.write("write_model", json.dumps(MODEL))

    def attempt(self, op, s="", a="", r=""):
        return self.sdk.write(*self.admin, uuid.uuid4().hex, {**grant(s, a, r), "op": op})

    def write(self, *change):
        """The ids that it created."""
        reply = self.attempt(*change)
        assert reply[0] == "in_force", reply
        return reply[3:]

    def relate(self, relation, op="write_tuple"):
        self.write(op, self.user, relation, PATIENT)

    def receipt(self, op, relation):
        urls, bearer = self.admin
        return plain(self.sdk.receipt(urls[0], bearer, (op, self.user, relation, PATIENT)))

    def ask(self, relation, user=None):
        """The verdict or the failure, on which a plain check, one that waits and a batch agree."""
        question = (user or self.user, relation, PATIENT)
        reply = self.sdk.answer(*question)
        others = [
            self.sdk.check(*question, wait_ms=LONG_MS),
            self.sdk.many([question] * 2, wait_ms=LONG_MS),
        ]
        length = 1 if reply[0] in ("allow", "deny") else None
        assert [it[:length] for it in others] == [reply[:length]] * 2
        return " ".join(reply[:length])


@pytest.fixture(params=["memory", "http", "neighbour", "fake"])
def hospital(request, argv, bare_argv, cluster, tmp_path):
    agent = {"FALLBACK": cluster.agent["url"]}
    driver = {
        "memory": driving(argv, cluster.cache),
        "http": driving(bare_argv, "", **agent),
        "neighbour": driving(argv, tmp_path / "missing", **agent),
        "fake": driving(bare_argv, "fake"),
    }
    with driver[request.param] as sdk:
        yield Hospital(sdk, ["fake"] if request.param == "fake" else cluster.urls, cluster.token)


def test_blocks_intersections_and_suspensions_decide(hospital):
    def readers():
        questions = [(hospital.user, it, PATIENT) for it in ("reader", "sensitive_reader")]
        return hospital.sdk.many(questions, wait_ms=LONG_MS)[::2]

    hospital.relate("cleared")
    assert readers() == ["deny", "deny"]
    hospital.write("write_tuple", "team:夜#member", "treats", PATIENT)
    hospital.write("write_tuple", hospital.user, "member", "team:夜")
    assert readers() == ["allow", "allow"]

    hospital.relate("blocked")
    assert readers() == ["deny", "deny"] and hospital.ask("treats") == "allow"
    hospital.relate("blocked", "delete_tuple")
    hospital.relate("cleared", "delete_tuple")
    assert readers() == ["allow", "deny"]

    hospital.write("suspend", hospital.nurse)
    assert hospital.ask("reader") == "deny"
    hospital.write("resume", hospital.nurse)
    assert hospital.ask("reader") == "allow"


def test_a_pinned_model_answers_until_it_is_retired_and_is_then_an_error(hospital):
    hospital.relate("treats")
    stricter = json.dumps(MODEL).replace('"relation": "treats"', '"relation": "cleared"')
    assert hospital.write("write_model", stricter) != [hospital.model]
    assert hospital.ask("reader") == "deny"

    hospital.sdk.store(hospital.id, hospital.model)
    assert hospital.ask("reader") == "allow"
    hospital.write("retire_model", hospital.model)
    assert hospital.ask("treats") == "unanswerable no_model"

    hospital.sdk.store(hospital.id)
    assert hospital.ask("treats") == "allow"
    hospital.write("delete_store")
    assert hospital.ask("treats") == "unanswerable no_store"


def test_mistakes_are_errors_and_never_fall_back_on_grants_or_the_newest_model(hospital):
    hospital.relate("treats")
    hospital.write("grant", hospital.user, "owner", PATIENT)
    assert hospital.ask("owner") == "unanswerable unknown_relation"
    assert hospital.ask("reader", user="ana") == "bad_argument malformed_user"
    computed = (hospital.user, "reader", PATIENT)
    assert hospital.attempt("write_tuple", *computed) == ["not_applied", "invalid_tuple"]
    dangling = json.dumps(MODEL).replace('"relation": "treats"', '"relation": "cures"')
    assert hospital.attempt("write_model", dangling) == ["not_applied", "invalid_model"]
    assert hospital.ask("reader") == "allow"

    for scope in [("",), ("a~",), ("x" * 1025,), (f"{hospital.name}^",), (hospital.name, "a~")]:
        hospital.sdk.store(*scope)
        assert hospital.ask("owner") == "bad_argument bad_name"


def test_a_context_and_a_contextual_tuple_count_for_their_own_handle(hospital):
    hospital.relate("treats", "tuple_when")
    assert hospital.ask("reader") == "unanswerable missing_parameter"
    for ward, verdict in [("5", "deny"), ("4", "allow")]:
        hospital.sdk.store(hospital.name, "", ward, hospital.user, "cleared", PATIENT)
        assert [hospital.ask(it) for it in ("reader", "cleared")] == [verdict] * 2
    hospital.sdk.store(hospital.name)
    assert hospital.ask("cleared") == "deny"

    hospital.sdk.store(hospital.name, "", "4", hospital.user, "reader", PATIENT)
    assert hospital.ask("reader") == "unanswerable invalid_tuple"
    not_unicode = ("store", hospital.name, "", "4", "user:a~", "cleared", PATIENT)
    assert hospital.sdk.ask(*not_unicode) == "bad_argument bad_setting"


def test_no_tuple_is_written_without_a_value_that_was_not_found(hospital):
    assert hospital.attempt("tuple_unset", hospital.user, "treats", PATIENT)[0] == "not_applied"
    assert hospital.ask("treats") == "deny"


def test_java_names_a_records_fields_alike_in_a_tuple_and_in_a_check():
    said = subprocess.check_output([*JAVA, "Places", "4", "5"], text=True, timeout=TIMEOUT)
    assert said.split() == ["allow", "deny"]


def test_a_receipt_says_that_a_block_was_lifted(hospital):
    hospital.relate("treats", "tuple_until")
    hospital.relate("blocked")
    (lifted,) = hospital.receipt("delete_tuple", "blocked")["nowallowed"]
    treats = {"user": hospital.user, "relation": "treats", "object": PATIENT}
    proof = [{**treats, "expiresat": "2100-01-01T00:00:00Z"}]
    assert lifted["because"] == {"kind": "related", "model": hospital.model, "tuples": proof}


def test_a_receipt_names_the_tombstone_that_still_blocks(hospital):
    hospital.relate("blocked")
    hospital.write("revoke_all", hospital.user)
    (denied,) = hospital.receipt("write_tuple", "treats")["stilldenied"]
    block = {"user": hospital.user, "relation": "blocked", "object": PATIENT}
    assert denied["because"]["tombstones"] == [block]


def test_a_tuple_loses_its_condition_only_if_the_write_says_so(hospital):
    hospital.relate("treats", "tuple_when")
    refusal = hospital.attempt("write_tuple", hospital.user, "treats", PATIENT)
    assert refusal == ["not_applied", "conflict"]
    assert hospital.ask("reader") == "unanswerable missing_parameter"
    hospital.relate("treats", "tuple_bare")
    assert hospital.ask("reader") == "allow"


@pytest.mark.parametrize("hospital", ["memory", "http", "neighbour"], indirect=True)
def test_a_name_that_two_stores_have_is_an_error(hospital, cluster):
    hospital.relate("treats")
    cluster.write({"op": "create_store", "name": hospital.name, "allow_same_name": True})
    assert hospital.ask("reader") == "unanswerable ambiguous_store"
    refusal = hospital.attempt("delete_tuple", hospital.user, "treats", PATIENT)
    assert refusal == ["not_applied", "conflict"]
    hospital.sdk.store(hospital.id)
    assert hospital.ask("reader") == "allow"


def test_in_the_fake_a_tuple_expires_and_a_store_refuses_with_its_cache(bare_argv):
    with driving(bare_argv, "fake") as fake:
        hospital = Hospital(fake, ["fake"], "")
        hospital.relate("treats")
        hospital.relate("blocked", "tuple_until")
        assert hospital.ask("reader") == "deny"
        fake.fake("advance", CENTURY_MS)
        assert hospital.ask("reader") == "allow"
        fake.fake("refuse", "no_majority")
        assert fake.check(hospital.user, "reader", PATIENT) == ["not_current", "no_majority"]


def test_the_decision_log_names_the_store_and_the_model(argv, cluster, tmp_path):
    with driving(argv, cluster.cache) as sdk:
        hospital = Hospital(sdk, cluster.urls, cluster.token)
        hospital.relate("treats")
    with driving(argv, cluster.cache, DECISION_LOG=str(tmp_path)) as sdk:
        sdk.store(hospital.name, hospital.model)
        for relation in ("reader", "owner"):
            sdk.check(hospital.user, relation, PATIENT, wait_ms=LONG_MS)
        sdk.finish()

    lines = [json.loads(it) for file in tmp_path.iterdir() for it in file.read_text().splitlines()]
    assert [(it["store"], it["model"], it["decision"], it.get("reason")) for it in lines] == [
        (hospital.name, hospital.model, "allow", None),
        (hospital.name, hospital.model, "error", "unknown_relation"),
    ]
