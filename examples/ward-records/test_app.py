"""Unit tests of the application. The fake stands in for the agent and the cluster."""

import importlib
from datetime import datetime, timedelta, timezone

import inforce
import pytest
from inforce import change


@pytest.fixture
def fake():
    return inforce.Fake()


@pytest.fixture
def as_ana(fake, monkeypatch):
    monkeypatch.setenv("INFORCE_CACHE", "unused")
    app = importlib.import_module("app")
    monkeypatch.setattr(app, "cache", fake.cache)
    return lambda path: app.app.test_client().get(path, headers={"Remote-User": "ana"})


def test_a_ward_is_shown_only_while_one_may_read_it(fake, as_ana):
    fake.grant("ana", "read", "ward/4")
    assert as_ana("/wards/4").status_code == 200
    fake.revoke("ana", "read", "ward/4")
    assert as_ana("/wards/4").status_code == 403


def test_a_nurse_sees_the_wards_of_her_shift_until_it_ends(fake, as_ana):
    end = datetime.now(timezone.utc) + timedelta(hours=8)
    fake.admin.write([change.join("ana", "nights"), change.grant("nights", "read", "ward/5", end)])
    assert as_ana("/wards").json == [5]
    fake.advance(timedelta(hours=8))
    assert as_ana("/wards").json == []


def test_a_refusal_is_not_a_denial(fake, as_ana):
    fake.refuse()
    reply = as_ana("/wards/4")
    assert (reply.status_code, reply.headers["Retry-After"]) == (503, "1")
