"""What the application's tests share: its store, and a database of each kind."""

import json
from contextlib import contextmanager
from pathlib import Path

import pytest
from inforce import change

MODEL = json.loads(Path(__file__).with_name("model.json").read_text())


@pytest.fixture(scope="session")
def create_store():
    def create(admin, database_url):
        admin.write([change.create_store("ehr")])
        admin.write([change.write_model("ehr", MODEL)])
        if database_url.startswith("sqlite"):
            admin.write([change.supply("ehr", "chart#ward")])

    return create


@pytest.fixture(scope="session")
def postgres():
    @contextmanager
    def start(directory):
        """Yields its URL, and leaves a charts.toml in `directory` that names it."""
        from postgres import running_postgres, url

        with running_postgres("wal_level=logical") as home:
            source = Path(__file__).with_name("charts.toml").read_text()
            (directory / "charts.toml").write_text(source.replace("127.0.0.1", home))
            yield url(home)

    return start


@pytest.fixture(scope="module", params=["sqlite", "postgresql"])
def database_url(request, postgres, directory):
    if request.param == "sqlite":
        yield f"sqlite:///{directory}/records.db"
        return
    with postgres(directory) as url:
        yield url


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("records")
