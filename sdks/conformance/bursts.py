"""What 20,000 single revocations cost through each client. `cargo xtask bursts` runs this.

Each burst gets a fresh cluster of 3 nodes and 8 servers on 4 cores, and the client gets the other
cores. With `--against`, another checkout that has been built in the same way takes turns with this.
"""

import argparse
import os
import re
from itertools import product
from pathlib import Path

from cluster import ROOT, eventually, fetch, grant, running
from drivers import driving

COUNT = 20_000
PROGRAMS = {
    "go": "{}/target/sdks/go-driver",
    "node": "node {}/sdks/conformance/node/driver.mjs",
    "rust": "{}/target/release/examples/burst",
}
SHAPES = {
    "at-once": {"at_once": COUNT},
    "500-at-a-time": {"at_once": 500},
    "64-clients": {"at_once": COUNT, "clients": 64},
}
# The others would need a connection for each write, which is more files than a process may have.
ONLY_IN_RUST = {"64-clients"}
COLUMNS = "client", "shape", "ms", "failed", "extra entries", "moved", "nodes' CPU s", "checkout"
ROW = "{:7}{:15}{:>7}{:>8}{:>15}{:>7}{:>14}  {}"


def cpu_seconds(cluster):
    """Of all the nodes' threads, in user mode and in the kernel."""
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in cluster.nodes]
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def acknowledged_by(url):
    metrics = fetch(f"{url}/metrics", {})[2].decode()
    return int(re.search(r"^inforce_write_wait_seconds_count (\d+)", metrics, re.MULTILINE)[1])


def measure(checkout, client, shape, cores):
    """A write that was sent twice takes an extra entry of the log, or has moved to another node."""
    inforce = ["taskset", "-c", ",".join(map(str, cores)), checkout / "target/release/inforce"]
    argv = PROGRAMS[client].format(checkout).split()
    with running(inforce, servers=8) as cluster, driving(argv, "fake") as driver:
        cluster.write(*(grant(f"nurse/{number}") for number in range(COUNT)))
        eventually(lambda: cluster.allows("nurse/0", "read", "ward/4"))
        # So that a client's first node is the leader in every run, and no run forwards more.
        urls = sorted(cluster.urls, key=lambda url: not leads(url))
        first = cluster.write()["position"]
        elsewhere = sum(map(acknowledged_by, urls[1:]))
        cpu = cpu_seconds(cluster)
        try:
            burst = driver.burst(urls, cluster.token, "nurse/", COUNT, **SHAPES[shape])
        except AssertionError as why:
            return client, shape, *"-----", f"{checkout.name}: {why}"
        cpu = cpu_seconds(cluster) - cpu
        moved = sum(map(acknowledged_by, urls[1:])) - elsewhere
        extra = cluster.write()["position"] - first - 1 - COUNT
    failed = COUNT - burst.in_force
    return client, shape, burst.milliseconds, failed, extra, moved, f"{cpu:.2f}", checkout.name


def leads(url):
    return b"\ninforce_node_leads 1" in fetch(f"{url}/metrics", {})[2]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--against", type=Path, nargs="*", default=[], metavar="CHECKOUT")
    parser.add_argument("--clients", nargs="*", choices=PROGRAMS, default=PROGRAMS)
    parser.add_argument("--shapes", nargs="*", choices=SHAPES, default=SHAPES)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:-4])
    print(ROW.format(*COLUMNS))
    checkouts = ROOT, *options.against
    for client, _, shape, checkout in product(
        options.clients, range(options.runs), options.shapes, checkouts
    ):
        if client == "rust" or shape not in ONLY_IN_RUST:
            print(ROW.format(*measure(checkout, client, shape, cores[-4:])), flush=True)


if __name__ == "__main__":
    main()
