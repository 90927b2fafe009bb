"""Times `inforce sync`: a commit beside a plain write, a stream of commits, and a first copy.

INFORCE_BINARY=target/release/inforce python sdks/conformance/commits.py commit|stream|copy ROWS
"""

import http.client
import json
import statistics
import subprocess
import sys
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from urllib.parse import urlsplit

import psycopg
from cluster import BINARY, running, started
from postgres import running_postgres

USERS = {"directly_related_user_types": [{"type": "user"}]}
WARD = {"relations": {"nurse": {"this": {}}}, "metadata": {"relations": {"nurse": USERS}}}
MODEL = {"schema_version": "1.1", "type_definitions": [{"type": "user"}, {"type": "ward", **WARD}]}
SOURCE = """name = "rota"
store = "ehr"
postgres = "host={} user=postgres dbname=postgres"
[[table]]
name = "shifts"
user = "user:{{nurse}}"
relation = "nurse"
object = "ward:{{ward}}"
"""
SETTINGS = ["wal_level=logical", "fsync=on", "synchronous_commit=local", "max_wal_size=2GB"]


class Scene:
    def __init__(self, cluster: Any, home: str) -> None:
        self.cluster, self.home = cluster, home
        self.node = http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)
        self.database = psycopg.connect(host=home, user="postgres", autocommit=True)
        self.server = self.value("SELECT extract(epoch FROM pg_postmaster_start_time())::text")
        self.database.execute("CREATE TABLE shifts (id serial PRIMARY KEY, nurse text, ward int)")
        for store in ("ehr", "plain"):
            cluster.write({"op": "create_store", "name": store})
            cluster.write({"op": "write_model", "store": store, "definition": MODEL})
        (cluster.directory / "rota.toml").write_text(SOURCE.format(home))

    def argv(self, command: str, file: str) -> list[Any]:
        directory = self.cluster.directory
        return [BINARY, command, directory / file, "--cluster", directory]

    def post(self, path: str, body: object) -> bool:
        headers = {"Authorization": f"Bearer {self.cluster.token}"}
        self.node.request("POST", path, json.dumps(body).encode(), headers)
        with self.node.getresponse() as reply:
            return bool(reply.read()) and reply.status == 200

    def wait(self) -> None:
        while not self.post("/v1/sources/wait", {"source": "rota", "server": self.server}):
            time.sleep(0.01)

    def value(self, query: Any) -> Any:
        return self.database.execute(query).fetchall()[0][0]

    @contextmanager
    def following(self) -> Iterator[subprocess.Popen[bytes]]:
        with started(self.argv("sync", "rota.toml")) as feed:
            self.wait()
            yield feed


def tuple_of(nurse: int, ward: int) -> dict[str, str]:
    names = {"user": f"user:n{nurse}", "relation": "nurse", "object": f"ward:{ward}"}
    return {"op": "write_tuple", "store": "plain", **names}


def commit(scene: Scene, rows: int) -> None:
    def insert(nth: int, mode: str) -> None:
        row = f"INSERT INTO shifts (nurse, ward) VALUES ('{mode}{nth}', 4)"
        scene.database.execute(f"SET LOCAL synchronous_commit = {mode}; {row}")

    def awaited(nth: int) -> None:
        insert(-nth - 1, "local")
        scene.wait()

    def write(nth: int) -> None:
        assert scene.post("/v1/changes", {"id": uuid.uuid4().hex, "changes": [tuple_of(nth, 4)]})

    ways: dict[str, Any] = {
        "a plain write": write,
        "a commit alone": lambda nth: insert(nth, "local"),
        "a commit and its wait": awaited,
        "remote_apply": lambda nth: insert(nth, "remote_apply"),
    }
    times: dict[str, list[float]] = {way: [] for way in ways}
    with scene.following():
        scene.database.execute("ALTER SYSTEM SET synchronous_standby_names = 'inforce_rota'")
        scene.database.execute("SELECT pg_reload_conf()")
        time.sleep(2)
        for nth in range(rows):
            for way, run in ways.items():
                began = time.perf_counter()
                run(nth)
                times[way].append(1e3 * (time.perf_counter() - began))
                scene.wait()
    for way, taken in times.items():
        p99 = statistics.quantiles(taken, n=100)[-1]
        print(f"{way}: median {statistics.median(taken):.2f} ms, p99 {p99:.2f} ms")


def stream(scene: Scene, rate: int) -> None:
    script = scene.cluster.directory / "insert.sql"
    script.write_text(
        "INSERT INTO shifts (nurse, ward) VALUES (floor(1e6 * random()), 1e3 * random())"
    )
    flags = f"-n -c 32 -j 2 -T 20 -M prepared -R {rate} -U postgres postgres".split()
    waits = []
    with scene.following(), started(["pgbench", "-h", scene.home, "-f", script, *flags]) as load:
        while load.poll() is None:
            began = time.perf_counter()
            scene.wait()
            waits.append(1e3 * (time.perf_counter() - began))
            time.sleep(0.02)
        scene.wait()
        subprocess.run([*scene.argv("sync", "rota.toml"), "--dry-run"], check=True)
    print(f"a wait meanwhile: median {statistics.median(waits):.1f} ms, most {max(waits):.1f} ms")


def copy(scene: Scene, rows: int) -> None:
    made = f"SELECT 'n' || i / 10, i % 9973 FROM generate_series(0, {rows} - 1) i"
    scene.database.execute(f"INSERT INTO shifts (nurse, ward) {made}")
    with (scene.cluster.directory / "tuples.jsonl").open("w") as file:
        file.writelines(json.dumps(tuple_of(it // 10, it % 9973)) + "\n" for it in range(rows))
    for what in ("a first copy", "a start with nothing to change"):
        began = time.perf_counter()
        with scene.following() as feed, open(f"/proc/{feed.pid}/status") as status:
            peak = next(it.split()[1] for it in status if it.startswith("VmHWM"))
            print(f"{what}: {time.perf_counter() - began:.1f} s, {int(peak) >> 10} MiB", flush=True)
        time.sleep(2)
    began = time.perf_counter()
    subprocess.run(scene.argv("import", "tuples.jsonl"), check=True)
    print(f"an import: {time.perf_counter() - began:.1f} s")


if __name__ == "__main__":
    measure = {"commit": commit, "stream": stream, "copy": copy}[sys.argv[1]]
    with running(servers=2, flags=()) as cluster, running_postgres(*SETTINGS) as home:
        measure(Scene(cluster, home), int(sys.argv[2]))
