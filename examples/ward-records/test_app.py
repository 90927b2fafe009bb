"""Unit tests of the application. The fake stands in for the agent and the cluster."""

import runpy
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from pathlib import Path
from types import SimpleNamespace

import inforce
import pytest
from inforce import change


@pytest.fixture
def fake(create_store, database_url):
    fake = inforce.Fake()
    create_store(fake.admin, database_url)
    nurses = [("ana", 4), ("bo", 5)]
    fake.admin.write([relate(who, "nurse", f"ward:{ward}") for who, ward in nurses])
    return fake


def relate(who, relation, what, until=None):
    return change.write_tuple("ehr", f"user:{who}", relation, what, until)


@pytest.fixture
def ask(fake, database_url, monkeypatch):
    monkeypatch.setenv("INFORCE_CACHE", "unused")
    monkeypatch.setenv("DATABASE_URL", database_url)
    monkeypatch.setattr(inforce.Cache, "open", lambda path: fake.cache)
    monkeypatch.setenv("INFORCE_URL", "unused")
    monkeypatch.setenv("INFORCE_TOKEN", "unused")
    wards = set()

    def feed(source, server):
        """The fake follows no database, so this writes what the feed would have."""
        with app["database"].connect() as connection:
            rows = connection.exec_driver_sql("SELECT ward, id FROM charts")
            now = {(f"ward:{ward}", "ward", f"chart:{id}") for ward, id in rows}
        changes = [change.delete_tuple("ehr", *it) for it in wards - now]
        fake.admin.write(changes + [change.write_tuple("ehr", *it) for it in now - wards])
        wards.symmetric_difference_update(wards ^ now)

    monkeypatch.setattr(inforce, "Admin", lambda *_: SimpleNamespace(wait_for_commit=feed))
    app = runpy.run_path(str(Path(__file__).with_name("app.py")))

    def ask(who, method, path, **options):
        client = app["app"].test_client()
        return client.open(path, method=method, headers={"Remote-User": who}, **options)

    for who, patient, ward in [("ana", "Okafor", 4), ("ana", "Adler", 4), ("bo", "Lindqvist", 5)]:
        assert (
            ask(who, "POST", "/charts", data={"patient": patient, "ward": ward}).status_code == 201
        )
    yield ask
    app["Base"].metadata.drop_all(app["database"])
    app["database"].dispose()


def listed(ask, who, **query):
    return [it["patient"] for it in ask(who, "GET", "/charts", query_string=query).json]


def test_a_chart_is_shown_and_listed_only_while_one_may_read_it(fake, ask):
    assert listed(ask, "ana") == ["Adler", "Okafor"]
    assert [ask("ana", "GET", f"/charts/{id}").status_code for id in (1, 3, 9)] == [200, 403, 403]
    fake.admin.write([relate("ana", "blocked", "chart:1"), relate("ana", "treats", "chart:3")])
    assert listed(ask, "ana") == ["Adler", "Lindqvist"]
    assert [ask("ana", "GET", f"/charts/{id}").status_code for id in (1, 3)] == [403, 200]
    assert listed(ask, "cy") == []


def test_a_search_and_a_later_page_stay_within_the_list(ask):
    assert listed(ask, "ana", q="OKA") == ["Okafor"]
    assert listed(ask, "ana", q="Lind") == listed(ask, "ana", q="%") == []
    assert listed(ask, "ana", after="Adler", id=2) == ["Okafor"]


def test_a_transfer_moves_the_access(ask):
    assert ask("bo", "PUT", "/charts/1/ward", data={"ward": 5}).status_code == 403
    assert ask("ana", "PUT", "/charts/1/ward", data={"ward": 5}).status_code == 204
    assert [listed(ask, it) for it in ("ana", "bo")] == [["Adler"], ["Lindqvist", "Okafor"]]
    assert [ask(it, "GET", "/charts/1").status_code for it in ("ana", "bo")] == [403, 200]


def test_only_a_nurse_of_the_ward_admits(ask):
    for form, status in [({"ward": 5}, 403), ({"ward": "x"}, 400), ({"ward": 2**40}, 400)]:
        assert ask("ana", "POST", "/charts", data={"patient": "Diaz", **form}).status_code == status


def test_a_nurse_sees_the_charts_of_her_shift_until_it_ends(fake, ask):
    end = datetime.now(timezone.utc) + timedelta(hours=8)
    fake.admin.write([relate("cy", "nurse", "ward:5", end)])
    assert listed(ask, "cy") == ["Lindqvist"]
    fake.advance(timedelta(hours=8))
    assert listed(ask, "cy") == []


def test_a_live_view_has_closed_when_a_block_returns(fake, ask):
    events = ask("ana", "GET", "/charts/1/events").iter_encoded()
    assert b"Okafor" in next(events)
    seen = []
    with ThreadPoolExecutor() as pool:
        pool.submit(lambda: [seen.append(it) for it in events])
        receipt = fake.admin.write([relate("ana", "blocked", "chart:1")])
        assert (seen[-1], receipt.holds) == (b"event: closed\ndata:\n\n", inforce.Holds(closed=1))
    assert ask("ana", "GET", "/charts/1/events").status_code == 403


def test_a_live_view_does_not_follow_its_chart_to_another_ward(ask):
    events = ask("ana", "GET", "/charts/1/events").iter_encoded()
    assert b"Okafor" in next(events)
    with ThreadPoolExecutor() as pool:
        rest = pool.submit(list, events)
        assert ask("ana", "PUT", "/charts/1/ward", data={"ward": 5}).status_code == 204
        *shown, last = rest.result()
    assert last == b"event: closed\ndata:\n\n" and all(b'"ward": 4' in it for it in shown)


def test_a_refusal_is_not_a_denial(fake, ask):
    fake.refuse()
    for path in ("/charts", "/charts/1", "/charts/1/events"):
        reply = ask("ana", "GET", path)
        assert (reply.status_code, reply.headers["Retry-After"]) == (503, "1")
