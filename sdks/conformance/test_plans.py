"""Conformance tests of plans and links: from shared memory, over HTTP and in the fake."""

import json
import sqlite3
import uuid

import pytest
from cluster import ROOT, eventually, grant
from drivers import BUILT, DRIVERS, JAVA, driving
from test_checks import LONG_MS

MODEL = json.loads((ROOT / "examples/ward-records/model.json").read_text())
WARD = ("ward", "ward", "", "", "")


class Records:
    """A new store whose charts have their wards in their rows, and a nurse with one block."""

    def __init__(self, sdk, urls, bearer):
        self.sdk, self.admin, self.nurse = sdk, (urls, bearer), uuid.uuid4().hex
        self.user = f"user:{self.nurse}"

    def open_store(self):
        self.sdk.store(f"ehr-{uuid.uuid4().hex}")
        self.write("create_store")
        self.write("write_model", json.dumps(MODEL))
        self.write("supply", "chart#ward")
        self.write("write_tuple", self.user, "nurse", "ward:4")
        self.write("write_tuple", self.user, "blocked", "chart:2")

    def write(self, op, s="", a="", r=""):
        reply = self.sdk.write(*self.admin, uuid.uuid4().hex, {**grant(s, a, r), "op": op})
        assert reply[0] == "in_force", reply
        self.position, self.token = int(reply[1]), reply[2]

    def answer(self, *words):
        """Asks again if a busy machine has made the cache refuse."""
        return eventually(lambda: "not_current" not in (it := self.sdk.ask(*words)) and it)

    def linked(self, *words):
        reply = self.answer("linked", *words).split()
        return reply[0] if reply[0] in ("allow", "deny") else " ".join(reply)

    def plan(self, format, *columns, question=None):
        """The filter or the failure, on which a plain plan and one that waits agree."""
        words = *(question or (self.user, "can_read", "chart")), format, *columns
        replies = [self.answer("plan", *it, *words) for it in [("", 0), (self.token, LONG_MS)]]
        if not replies[0][0].isdigit():
            assert replies[0] == replies[1]
            return replies[0]
        [(position, plain), (_, waited)] = (it.split(" ", 1) for it in replies)
        assert int(position) >= self.position
        assert format == "postgresql" or plain == waited
        return json.loads(plain)


@pytest.fixture(params=["memory", "http", "fake"])
def records(request, argv, cluster):
    driver = {
        "memory": driving(argv, cluster.cache),
        "http": driving(argv, "", FALLBACK=cluster.agent["url"]),
        "fake": driving(argv, "fake"),
    }
    with driver[request.param] as sdk:
        yield Records(sdk, ["fake"] if request.param == "fake" else cluster.urls, cluster.token)


def selected(sql):
    """Chart 2 is blocked, 3 is on another ward, and 4 on none. 3 also has a bed on ward 4."""
    database = sqlite3.connect(":memory:")
    database.executescript("""
        CREATE TABLE t (id integer, ward integer);
        INSERT INTO t VALUES (1, 4), (2, 4), (3, 5), (4, NULL);
        CREATE TABLE m AS SELECT * FROM t UNION SELECT 3, 4""")
    rows = database.execute(f"SELECT id FROM t WHERE {sql['text']} ORDER BY id", sql["params"])
    return [id for (id,) in rows]


def test_a_filter_selects_what_checks_allow_in_every_form(records):
    records.open_store()
    tree = {"and": [{"column": "ward", "in": ["4"]}, {"column": "id", "not_in": ["2"]}]}
    assert records.plan("tree", *WARD) == tree
    assert selected(records.plan("sqlite", *WARD)) == [1]
    assert selected(records.plan("sqlite", *WARD[:4], "many")) == [1, 3]
    assert records.plan("postgresql", *WARD)["params"] == [["4"], ["2"]]
    assert '{"value": [4]}' in json.dumps(records.plan("cerbos", *WARD))

    records.write("write_tuple", records.user, "treats", "chart:4")
    assert selected(records.plan("sqlite", *WARD)) == [1, 4]
    records.write("suspend", records.nurse)
    assert records.plan("tree", *WARD) is False
    assert selected(records.plan("sqlite", *WARD)) == []
    assert records.plan("cerbos", *WARD) == {"kind": "KIND_ALWAYS_DENIED"}


def test_a_column_can_start_from_another(records):
    records.open_store()
    records.write("write_tuple", records.user, "auditor", "hospital:夜")
    site = "site", "hospital", "hospital", "ward", ""
    [allowed, _] = records.plan("tree", *WARD, *site)["and"]
    assert allowed == {"or": [{"column": "ward", "in": ["4"]}, {"column": "site", "in": ["夜"]}]}


def test_a_forgotten_link_is_an_error(records):
    records.open_store()
    question = records.user, "can_read", "chart:1"
    assert records.linked(*question, "ward", "ward:4") == "allow"
    assert records.linked(*question, "chart:1#ward", "ward:5", "ward:4") == "allow"
    assert records.linked(*question, "ward", "ward:5") == "deny"
    assert records.linked(*question, "ward") == "deny"
    assert records.linked(*question, "chart:2#ward", "ward:4") == "unanswerable missing_link"
    assert records.sdk.answer(*question) == ["unanswerable", "missing_link"]
    assert records.plan("tree") == "unanswerable missing_link"

    assert records.linked(*question, "ward", "4") == "unanswerable invalid_link"
    assert records.linked(*question, "ward", "ward:~") == "bad_argument bad_setting"
    assert records.linked(*question, "", "ward/4") == "bad_argument bad_setting"
    assert records.plan("tree", "ward", "wart", "", "", "") == "unanswerable invalid_column"
    assert records.plan("tree", question=("user:~", "a", "b")) == "bad_argument bad_setting"

    records.write("unsupply", "chart#ward")
    assert records.sdk.answer(*question)[0] == "deny"


def test_java_keeps_an_anonymous_list_of_links_with_an_older_gson():
    old = [it.replace(f"{BUILT}/java:", f"{BUILT}/java:{BUILT}/old-gson/*:") for it in JAVA]
    assert list((BUILT / "old-gson").glob("gson-*.jar"))
    with driving([*old, *DRIVERS["java"][len(JAVA) :]], "fake") as sdk:
        (records := Records(sdk, ["fake"], "")).open_store()
        assert records.linked(records.user, "can_read", "chart:1", "ward", "ward:4") == "allow"


def test_a_large_integer_is_an_error_in_the_form_of_cerbos(records):
    records.open_store()
    records.write("write_tuple", records.user, "blocked", f"chart:{2**53 + 1}")
    assert records.plan("cerbos", *WARD) == "bad_argument bad_setting"


def test_grants_take_their_parents_from_the_row(records):
    records.write("grant", records.nurse, "read", "ward/4")
    question = records.nurse, "read", "chart/1"
    assert records.linked(*question, "", "ward/5", "ward/4") == "allow"
    assert records.linked(*question, "", "ward/5") == "deny"
    assert records.linked(*question, "") == "deny"
    assert records.linked(*question, "ward", "ward:4") == "bad_argument bad_setting"
    parent = "ward", "", "ward/", "", ""
    assert selected(records.plan("sqlite", *parent, question=(*question[:2], "chart/"))) == [1, 2]


def test_a_refusal_is_no_filter(argv):
    with driving(argv, "fake") as sdk:
        sdk.fake("refuse", "no_majority")
        for wait_ms in (0, 10):
            reply = sdk.ask("plan", "", wait_ms, "ana", "read", "chart/", "tree")
            assert reply == "not_current no_majority"
