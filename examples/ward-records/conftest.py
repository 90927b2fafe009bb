"""What the application's tests share: its store, and a database of each kind."""

import json
from pathlib import Path

import pytest
from inforce import change

MODEL = json.loads(Path(__file__).with_name("model.json").read_text())


@pytest.fixture(scope="session")
def create_store():
    def create(admin):
        admin.write([change.create_store("ehr")])
        admin.write([change.write_model("ehr", MODEL)])
        admin.write([change.supply("ehr", "chart#ward")])

    return create


@pytest.fixture(scope="module", params=["sqlite", "postgresql"])
def database_url(request, tmp_path_factory):
    if request.param == "sqlite":
        yield f"sqlite:///{tmp_path_factory.mktemp('sqlite')}/records.db"
        return
    from postgres import running_postgres, url

    with running_postgres() as home:
        yield url(home)
