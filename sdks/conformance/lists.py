"""`cargo xtask lists`: the first sorted page of a million charts in PostgreSQL, beside OpenFGA.

Every page is compared with the one that the hospital's own data gives.
"""

import json
import os
import random
import re
import socket
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import inforce
import psycopg
import sqlalchemy as sa
from cluster import ROOT, eventually, fetch, running, started
from inforce import Field, Link, change
from postgres import running_postgres, url

MODEL = json.loads((ROOT / "examples/ward-records/model.json").read_text())
CHARTS, WARDS, HOSPITALS, NURSES, DOCTORS = 1_000_000, 1_000, 40, 5_000, 2_000
TURNS, PAGES_A_TURN = 3, 100
COLUMNS = {"ward": Link("ward")}
TABLE = {"id": Field("id", "integer"), "ward": Field("ward", "integer")}
PAGE = "SELECT id FROM charts WHERE {} ORDER BY patient, id LIMIT 50"

Tuple = tuple[str, str, str]
Database = psycopg.Connection[Any]


class Hospital:
    """Wards of uneven sizes, and people of five kinds."""

    def __init__(self, draw: random.Random) -> None:
        sizes = [1 / (ward + 50) for ward in range(WARDS)]
        self.wards = draw.choices(range(WARDS), sizes, k=CHARTS)
        self.patients = [f"{draw.getrandbits(40):010x}" for _ in range(CHARTS)]
        self.by_name = sorted(range(CHARTS), key=lambda it: (self.patients[it], it))
        self.people = {
            "sees none": [f"user:new-{it}" for it in range(NURSES)],
            "doctor, 59 charts": [f"user:doctor-{it}" for it in range(DOCTORS)],
            "nurse, 2 wards, 8 blocks": [f"user:nurse-{it}" for it in range(NURSES)],
            "auditor, 25 wards": [f"user:auditor-{it}" for it in range(HOSPITALS)],
            "officer, 1,000 wards": ["user:officer"],
        }
        _, doctors, nurses, auditors, [officer] = self.people.values()
        self.tuples: list[Tuple] = []
        for ward in range(WARDS):
            self.tuples.append((f"hospital:{ward % HOSPITALS}", "hospital", f"ward:{ward}"))
        for doctor in doctors:
            self.relate(doctor, "treats", "chart", draw.sample(range(CHARTS), 59))
        for nurse in nurses:
            self.relate(nurse, "nurse", "ward", draw.sample(range(WARDS), 2))
            self.relate(nurse, "blocked", "chart", draw.sample(self.by_name[:20_000], 8))
        for hospital, auditor in enumerate(auditors):
            self.relate(auditor, "auditor", "hospital", [hospital])
        self.relate(officer, "auditor", "hospital", list(range(HOSPITALS)))

    def relate(self, user: str, relation: str, type: str, ids: list[int]) -> None:
        self.tuples += [(user, relation, f"{type}:{it}") for it in ids]

    def page(self, user: str) -> list[int]:
        own = [it for it in self.tuples if it[0] == user]
        has = {
            relation: {int(it[2].split(":")[1]) for it in own if it[1] == relation}
            for relation in ("treats", "nurse", "auditor", "blocked")
        }
        wards = has["nurse"] | {it for it in range(WARDS) if it % HOSPITALS in has["auditor"]}
        seen = (it for it in self.by_name if it in has["treats"] or self.wards[it] in wards)
        return [it for it in seen if it not in has["blocked"]][:50]


def load_charts(database: Database, hospital: Hospital) -> None:
    database.execute("CREATE TABLE charts (id bigint PRIMARY KEY, patient text, ward bigint)")
    with database.cursor().copy("COPY charts FROM STDIN") as copy:
        for row in zip(range(CHARTS), hospital.patients, hospital.wards):
            copy.write_row(row)
    database.execute("CREATE INDEX ON charts (patient, id); CREATE INDEX ON charts (ward)")
    database.execute("VACUUM ANALYZE charts")


def load_store(admin: inforce.Admin, hospital: Hospital) -> None:
    admin.write([change.create_store("ehr")])
    admin.write([change.write_model("ehr", MODEL)])
    admin.write([change.supply("ehr", "chart#ward")])
    admin.write([change.write_tuple("ehr", *it) for it in hospital.tuples])


def post(url: str, body: object) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, json.dumps(body).encode()) as reply:
        return json.load(reply)


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return f"127.0.0.1:{probe.getsockname()[1]}"


@contextmanager
def openfga(home: str, database: Database, hospital: Hospital) -> Iterator[str]:
    """Its store's URL. It needs each chart's ward as a tuple, and its limits on a list raised."""
    uri = f"postgres://postgres@/postgres?host={home}"
    datastore = ["--datastore-engine=postgres", f"--datastore-uri={uri}"]
    quiet: dict[str, Any] = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    subprocess.run(["openfga", "migrate", *datastore], check=True, **quiet)
    http = free_address()
    flags = [f"--http-addr={http}", f"--grpc-addr={free_address()}", "--log-level=none"]
    flags += ["--playground-enabled=false", "--metrics-enabled=false", "--request-timeout=120s"]
    flags += ["--listObjects-max-results=0", "--listObjects-deadline=100s"]
    with started(["openfga", "run", *datastore, *flags], **quiet):
        eventually(lambda: fetch(f"http://{http}/healthz", {})[0] == 200)
        store = post(f"http://{http}/stores", {"name": "ehr"})["id"]
        post(f"http://{http}/stores/{store}/authorization-models", MODEL)
        links = [(f"ward:{ward}", "ward", f"chart:{id}") for id, ward in enumerate(hospital.wards)]
        columns = "store, object_type, object_id, relation, _user, user_type, ulid, inserted_at"
        with database.cursor().copy(f"COPY tuple ({columns}) FROM STDIN") as copy:
            for nth, (user, relation, object) in enumerate(hospital.tuples + links):
                row = store, *object.split(":"), relation, user, "user", f"{nth:026}", "now"
                copy.write_row(row)
        database.execute("VACUUM ANALYZE tuple")
        yield f"http://{http}/stores/{store}"


def ways(home: str, ehr: inforce.Cache, fga: str) -> dict[str, Callable[[str], list[int]]]:
    """Each has a connection of its own, with its driver's defaults."""
    plain, prepared, theirs = (psycopg.connect(host=home, user="postgres") for _ in range(3))
    engine = sa.create_engine(url(home))
    charts = sa.Table("charts", sa.MetaData(), autoload_with=engine)

    def by_sql(user: str) -> list[int]:
        text, params = ehr.plan(user, "can_read", "chart", columns=COLUMNS).sql(
            "postgresql", **TABLE
        )
        return [id for (id,) in plain.execute(PAGE.format(text), params)]

    def without_comment(user: str) -> list[int]:
        text, params = ehr.plan(user, "can_read", "chart", columns=COLUMNS).sql(
            "postgresql", **TABLE
        )
        return [
            id for (id,) in prepared.execute(PAGE.format(re.sub(r"/\*.*?\*/", "", text)), params)
        ]

    def by_sqlalchemy(user: str) -> list[int]:
        plan = ehr.plan(user, "can_read", "chart", columns=COLUMNS)
        query = sa.select(charts.c.id).where(plan.sqlalchemy(id=charts.c.id, ward=charts.c.ward))
        with engine.connect() as connection:
            return list(connection.scalars(query.order_by(charts.c.patient, charts.c.id).limit(50)))

    def by_openfga(user: str) -> list[int]:
        listed = post(
            f"{fga}/list-objects", {"user": user, "relation": "can_read", "type": "chart"}
        )
        ids = [int(it.removeprefix("chart:")) for it in listed["objects"]]
        page = theirs.execute(PAGE.format("id = ANY(%b::bigint[])"), [ids], prepare=False)
        return [id for (id,) in page]

    return {
        "SQL": by_sql,
        "SQL without its comment": without_comment,
        "SQLAlchemy": by_sqlalchemy,
        "OpenFGA's ListObjects": by_openfga,
    }


def turn(page: Callable[[str], list[int]], expected: dict[str, list[int]]) -> float:
    """The median milliseconds. A turn ends early after 3 s."""
    times, end = [], time.monotonic() + 3
    for user in (list(expected) * PAGES_A_TURN)[:PAGES_A_TURN]:
        began = time.perf_counter()
        ids = page(user)
        times.append(time.perf_counter() - began)
        assert ids == expected[user], f"{user} got a wrong page"
        if time.monotonic() > end:
            break
    return statistics.median(times) * 1000


def report(hospital: Hospital, cache: str, pages: dict[str, Callable[[str], list[int]]]) -> None:
    for kind, users in hospital.people.items():
        print(f"{kind}, at a load of {os.getloadavg()[0]:.0f}:")
        timer = [ROOT / "target/release/examples/plans", cache, *users]
        runs = [subprocess.check_output(timer, text=True).split() for _ in range(TURNS)]
        plan, p99, check, _ = (max(int(it) for it in each) / 1000 for each in zip(*runs))
        print(
            f"  a plan in Rust: {plan:.1f} µs, p99 {p99:.1f}; a check with a link: {check:.1f} µs"
        )
        expected = {user: hospital.page(user) for user in users[:20]}
        medians: dict[str, list[str]] = {name: [] for name in pages}
        for _ in range(TURNS):
            for name, page in pages.items():
                try:
                    medians[name].append(f"{turn(page, expected):.2f}")
                except OSError as error:
                    medians[name].append(f"failed ({error})")
        for name, each in medians.items():
            print(f"  a page by {name}: {', '.join(each)} ms", flush=True)


def main() -> None:
    hospital = Hospital(random.Random())
    with (
        running_postgres("shared_buffers=1GB") as home,
        psycopg.connect(host=home, user="postgres", autocommit=True) as database,
        running(inforce=[ROOT / "target/release/inforce"]) as cluster,
    ):
        load_charts(database, hospital)
        load_store(inforce.Admin(cluster.urls, cluster.token), hospital)
        ehr = inforce.Cache.open(cluster.cache, grace=30).store("ehr")
        with openfga(home, database, hospital) as fga:
            report(hospital, cluster.cache, ways(home, ehr, fga))


if __name__ == "__main__":
    main()
