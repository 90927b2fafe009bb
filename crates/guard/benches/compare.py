#!/usr/bin/env python3
"""Times the guard beside nginx with `auth_request`, and the closing of many connections.

It needs nginx, wrk and Node on the PATH. The proxy and the agent share one set of cores, so that
each design pays for all of its work. The application, the load and the nodes have their own.
"""

import argparse
import contextlib
import json
import os
import re
import resource
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[3]
ROUTES = """subject_header = "X-User"
[[route]]
path = "/ward/{ward}"
action = "read"
resource = "ward/{ward}"
"""
APPLICATION = """daemon off; pid application.pid; error_log stderr;
events {{ worker_connections 4096; }}
http {{ access_log off; keepalive_requests 100000000;
  client_body_temp_path temp; proxy_temp_path temp;
  fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
  server {{ listen 127.0.0.1:{port}; location / {{ return 200 "{body}"; }} }} }}
"""
# A few people make most of the requests.
LOAD = """local all = {}
init = function()
  for nth = 1, 10000 do
    local person = math.floor(1000 ^ math.random()) - 1
    all[nth] = wrk.format("GET", "/ward/" .. person % 50, {["X-User"] = "nurse-" .. person})
  end
end
request = function() return all[math.random(#all)] end
done = function(it, latency)
  local failed = it.errors.status + it.errors.read + it.errors.write + it.errors.timeout
  print(it.requests, it.duration, failed, latency:percentile(50), latency:percentile(99))
end
"""
AGREES = """require("net").createServer((it) => it.on("error", () => {})
  .once("data", () => it.write(
    "HTTP/1.1 101 Fine\\r\\nConnection: Upgrade\\r\\nUpgrade: websocket\\r\\n\\r\\n")))
  .listen({host: "127.0.0.1", port: +process.argv[1], backlog: 4096})"""
UPGRADE = (
    b"GET /ward/0 HTTP/1.1\r\nX-User: nurse-0\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n"
)


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def eventually(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.05)


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def cpu_us(*pids: int) -> float:
    """Of these processes and their children."""
    children = [Path(f"/proc/{it}/task/{it}/children").read_text().split() for it in pids]
    every = [*pids, *(it for own in children for it in own)]
    stats = [Path(f"/proc/{it}/stat").read_text().rpartition(")")[2].split() for it in every]
    return sum(int(it[11]) + int(it[12]) for it in stats) * 1e6 / os.sysconf("SC_CLK_TCK")


class Bench:
    def __init__(self, flags: argparse.Namespace, home: Path) -> None:
        self.flags = flags
        self.home = home
        self.server: dict[str, Any] = {}

    @contextlib.contextmanager
    def running(self, cores: str, *argv: object) -> Iterator[int]:
        with open(self.home / "log", "a") as log:
            line = ["taskset", "-c", cores, *map(str, argv)]
            process = subprocess.Popen(line, cwd=self.home, stdout=log, stderr=log)
        try:
            yield process.pid
        finally:
            process.terminate()
            process.wait()

    @contextlib.contextmanager
    def cluster(self) -> Iterator[None]:
        grants = "".join(f"nurse-{it},read,ward/{it % 50}\n" for it in range(1000))
        (self.home / "grants.csv").write_text("subject,action,resource\n" + grants)
        (self.home / "routes.toml").write_text(ROUTES)
        (self.home / "load.lua").write_text(LOAD)
        up = ["up", "--servers=1", "--import=grants.csv", f"--clock={self.flags.clock}"]
        with self.running(self.flags.nodes, self.flags.binary, *up):
            eventually((self.home / "demo/cluster.json").exists)
            (self.server,) = json.loads((self.home / "demo/cluster.json").read_text())["servers"]
            pin = ["taskset", "-apc", self.flags.proxy, str(self.server["pid"])]
            subprocess.run(pin, check=True, capture_output=True)
            yield

    def inforce(self, line: str) -> dict[str, Any]:
        argv = [self.flags.binary, *line.split(), "--cluster=demo", "--json"]
        return dict(json.loads(subprocess.run(argv, cwd=self.home, capture_output=True).stdout))

    def guard(self, port: int, upstream: int) -> contextlib.AbstractContextManager[int]:
        flags = [f"--listen=127.0.0.1:{port}", f"--upstream=http://127.0.0.1:{upstream}"]
        flags += ["--routes=routes.toml", f"--cache={self.server['cache']}"]
        return self.running(self.flags.proxy, self.flags.binary, "guard", *flags)

    def nginx(self, cores: str, name: str, text: str) -> contextlib.AbstractContextManager[int]:
        (self.home / name).write_text(text)
        count = subprocess.check_output(["taskset", "-c", cores, "nproc"], text=True).strip()
        settings = f"worker_processes {count}; {'user root;' if os.getuid() == 0 else ''}"
        return self.running(cores, "nginx", "-e", "stderr", "-p", ".", "-c", name, "-g", settings)

    def auth_request(self, port: int, upstream: int) -> str:
        """The example, without its sign-in, and with every connection kept open."""
        text = (ROOT / "examples/proxies/nginx.conf").read_text()
        for old, new in [
            ("8080;", f"{port} reuseport; keepalive_requests 100000000;"),
            ("8000;", f"{upstream}; keepalive 256; keepalive_requests 100000000;"),
            ("7480; keepalive 32;", "{}; keepalive 256; keepalive_requests 100000000;"),
            ("auth_basic wards;", 'proxy_http_version 1.1; proxy_set_header Connection "";'),
            ("$remote_user", "$http_x_user"),
        ]:
            assert old in text, old
            text = text.replace(old, new.format(self.server["url"].rpartition(":")[2]))
        return text

    def load(self, port: int, connections: int) -> list[int]:
        argv = ["taskset", "-c", self.flags.load, "wrk", f"-c{connections}", "-sload.lua"]
        argv += [f"-t{min(connections, 4)}", f"-d{self.flags.seconds}s", f"http://127.0.0.1:{port}"]
        printed = subprocess.check_output(argv, cwd=self.home, text=True)
        return [int(float(it)) for it in printed.splitlines()[-1].split()]

    def time(self, name: str, port: int, *pids: int) -> None:
        eventually(lambda: listens(port))
        _, _, failed_alone, alone, _ = self.load(port, 1)
        before = cpu_us(*pids)
        requests, took_us, failed, _, p99 = self.load(port, 64)
        cpu = (cpu_us(*pids) - before) / requests
        print(
            f"{name}: alone {alone} us; {requests * 1e6 / took_us:.0f}/s, p99 {p99} us, "
            f"CPU {cpu:.1f} us, failed {failed + failed_alone}"
        )

    def requests(self) -> None:
        application, guard, nginx = free_port(), free_port(), free_port()
        text = APPLICATION.format(port=application, body="x" * 1000)
        with self.nginx(self.flags.application, "application.conf", text) as pid:
            self.time("direct", application, pid)
            with self.nginx(
                self.flags.proxy, "proxy.conf", self.auth_request(nginx, application)
            ) as pid:
                self.time("auth_request", nginx, pid, self.server["pid"])
            with self.guard(guard, application) as pid:
                self.time("guard", guard, pid, self.server["pid"])

    def closing(self) -> None:
        application, guard = free_port(), free_port()
        agrees = self.running(self.flags.application, "node", "--eval", AGREES, application)
        with agrees, self.guard(guard, application) as pid:
            eventually(lambda: listens(application) and listens(guard))
            for _ in range(3):
                self.inforce("grant nurse-0 read ward/0")
                self.close_all(guard, pid)

    def close_all(self, port: int, pid: int) -> None:
        clients: list[socket.socket] = []
        while (left := self.flags.sockets - len(clients)) > 0:
            batch = [socket.create_connection(("127.0.0.1", port)) for _ in range(min(left, 100))]
            for it in batch:
                it.sendall(UPGRADE)
            assert all(it.recv(1000).startswith(b"HTTP/1.1 101") for it in batch)
            clients += batch
        time.sleep(1)
        memory = re.findall(r"VmRSS:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]
        before = cpu_us(pid)
        began = time.monotonic()
        receipt = self.inforce("revoke nurse-0 read ward/0")
        took_ms = (time.monotonic() - began) * 1000
        holds = receipt["holds"]
        print(
            f"closed {holds['closed']}, unconfirmed {holds['unconfirmed']} in {took_ms:.0f} ms; "
            f"CPU {(cpu_us(pid) - before) / 1000:.0f} ms, {int(memory) >> 10} MiB"
        )
        for it in clients:
            it.close()


def main() -> None:
    files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenes", nargs="+", choices=["requests", "closing"])
    parser.add_argument("--binary", type=os.path.abspath, default="target/release/inforce")
    parser.add_argument("--clock", choices=["steady", "none"], default="steady")
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--sockets", type=int, default=min(10_000, files // 2 - 200))
    cores = {"proxy": "0-1", "application": "4-7", "load": "8-11", "nodes": "12-19"}
    for name, default in cores.items():
        parser.add_argument(f"--{name}", default=default, metavar="CORES")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="inforce-guard-") as home:
        bench = Bench(flags, Path(home))
        try:
            with bench.cluster():
                for scene in flags.scenes:
                    getattr(bench, scene)()
        except BaseException:
            print((bench.home / "log").read_text()[-3000:], file=sys.stderr)
            raise


if __name__ == "__main__":
    main()
