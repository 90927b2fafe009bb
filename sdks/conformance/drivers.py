"""Each language has a driver: a program that calls its SDK as lines on its input tell it to.

A driver is given the path of a cache, which may be empty, and reads its settings from the variables
GRACE_MS, FALLBACK (URLs between commas), FALLBACK_TOKEN, FALLBACK_CA and DECISION_LOG. It answers
each line of words, between tabs, with one line. A WAIT_MS of 0 leaves waiting to the SDK.

    check TOKEN WAIT_MS S A R            allow POSITION, or deny POSITION
    many TOKEN WAIT_MS (S A R)...        the same for each question, between spaces
    write TIMEOUT_MS BEARER URL,... ID (OP S A R)...      in_force POSITION TOKEN [CREATED]
    burst TIMEOUT_MS BEARER URL,... CLIENTS AT_ONCE COUNT PREFIX      how many are in force, and the
                                         milliseconds they took. Each revokes PREFIX<number>
    store STORE MODEL [WARD U R O]       done; later checks and changes go to it. MODEL may be
                                         empty. The rest give a context, and a tuple that is ON_WARD
    request                              done; later checks are those of a request that arrives now
    linked S A R RELATION USER...        a check with these links. With no RELATION they are parents
    plan TOKEN WAIT_MS S A TYPE FORMAT (NAME LINK KIND VIA MANY)...      the position, and the JSON
                                         of that FORMAT. Each column is the integer t.NAME, or if
                                         it is MANY, that of the rows m whose id is t.id
    receipt dry|real|waive BEARER URL ID (OP S A R)...    the receipt, as JSON
    hold NAME MANNER CLOSE_MS S A R [RELATION USER...]    held, or denied. It opens a session NAME,
                                         with links as in `linked`. Once revoked, the session
                                         `closes` in 50 ms and is released, `sticks` or `fails`, or
                                         `works_on` after its callback has returned. One that
                                         `leaves` closes with no callback, if the SDK allows that
    session NAME                         open; or told REASON, and once it has ended, closed REASON
    release NAME                         done
    threads ROUNDS COMMAND...            four threads repeat it: their replies, between tabs
    crowd COUNT S A R                    that many checks with no wait, all at once and in the way
                                         that blocks least: their distinct replies, between tabs,
                                         and last how often the driver's 1 ms timer ran meanwhile
    fork                                 "child", from one that serves until "exit"; then "parent"
    pid                                  in Python: that of the process which answers
    copies                               in Go: allow, from copies of a new fake and its cache
    time ROUNDS (S A R)...               how many checks were allowed, and the nanoseconds they took
    requests ROUNDS (S A R)...           the same, with each round as one request
    fake grant|revoke S A R              done
    fake refuse REASON, fake recover, fake advance MS       done

The path `fake` stands for the cache of the driver's fake, and the URL `fake` for its administrator.
A failure is its kind and its reason. An empty TOKEN is none. In any word `^` stands for NUL, and
`~` for what is not Unicode: a lone surrogate, or the byte 0xFF. A `write` has a reason, and asks
for both safeguards. Except in C, an empty ID leaves it to the SDK. A runtime that cannot fork
without exec starts a copy of its driver.

An OP is grant, revoke, one of the following, or `every` for all of these in order: until (a grant
that expires in 2100), revoke_all S, suspend S, resume S, join S R, leave S R, define_role S [A, R],
set_parent S R, unset_parent S R. In the chosen store it is create_store, delete_store, write_model
S (JSON), retire_model S, supply S, unsupply S, write_tuple, delete_tuple, tuple_until (a tuple that
expires in 2100), tuple_when (one that is ON_WARD: it has the condition on_ward, with {"wards":
["4"]}), tuple_unset (the same, with what a failed look-up gives in place of the wards), or
tuple_bare (one that may remove the condition that it had).
"""

import itertools
import json
import os
import select
import sys
import uuid
from contextlib import contextmanager
from subprocess import PIPE
from typing import NamedTuple

from cluster import ROOT, TIMEOUT, eventually, started

# Where `cargo xtask test LANGUAGE` leaves what it builds.
BUILT = ROOT / "target/sdks"
JAVA = ["java", "-cp", f"{BUILT}/java:{BUILT}/java/*"]

# Right for a test, which starts a JVM of its own, and wrong for a benchmark.
STRICT_AND_QUICK_TO_START = ["-Xcheck:jni", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
# The reader chains a handler for SIGBUS before the JVM's, of which -Xcheck:jni would warn.
STRICT_AND_QUICK_TO_START += ["-XX:+AllowUserSignalHandlers"]

DRIVERS = {
    "python": [sys.executable, ROOT / "sdks/conformance/python/driver.py"],
    "nodejs": ["node", ROOT / "sdks/conformance/node/driver.mjs"],
    "golang": [BUILT / "go-driver"],
    "java": [*JAVA, *STRICT_AND_QUICK_TO_START, "Driver"],
    "c99": [BUILT / "c-driver"],
}

# elsewhere.sh sets this.
if WINE := os.environ.get("INFORCE_WINE"):
    DRIVERS = {"windows": [WINE, BUILT / "go-driver.exe"]}


# C makes a client for each write, so the Rust client that it borrows has a driver for bursts alone.
RUST = [ROOT / "target/debug/examples/burst"]


class Burst(NamedTuple):
    in_force: int
    milliseconds: int


class Driver:
    def __init__(self, process):
        self._process = process

    def ask(self, *words):
        self._process.stdin.write("\t".join(map(str, words)) + "\n")
        self._process.stdin.flush()
        assert select.select([self._process.stdout], [], [], TIMEOUT)[0], "the driver is stuck"
        reply = self._process.stdout.readline()
        assert reply, "the driver died"
        return reply.removesuffix("\n")

    def finish(self):
        """Lets the driver end normally."""
        self._process.stdin.close()
        assert self._process.wait(TIMEOUT) == 0

    def check(self, subject, action="read", resource="ward/4", *, token="", wait_ms=0):
        return self.ask("check", token, wait_ms, subject, action, resource).split()

    def many(self, questions, *, token="", wait_ms=0):
        return self.ask("many", token, wait_ms, *itertools.chain(*questions)).split()

    def answer(self, *question, **demand):
        """A plain check, made again if a busy machine has made the cache refuse."""

        def attempt():
            reply = self.check(*question, **demand)
            return reply[0] != "not_current" and reply

        return eventually(attempt)

    def crowd(self, count, subject):
        """The first words of the replies, and how often the driver's timer ran."""
        *replies, ticks = self.ask("crowd", count, subject, "read", "ward/4").split("\t")
        assert "not_current unconfirmed" not in replies
        return {reply.split()[0] for reply in replies}, int(ticks)

    def threads(self):
        return len(os.listdir(f"/proc/{self._process.pid}/task"))

    def store(self, store, model="", *given):
        assert self.ask("store", store, model, *given) == "done"

    def request(self):
        assert self.ask("request") == "done"

    def fake(self, *words):
        return self.ask("fake", *words)

    def write(self, urls, bearer, id, *changes, timeout_ms=30_000):
        words = itertools.chain(*(change.values() for change in changes))
        return self.ask("write", timeout_ms, bearer, ",".join(urls), id, *words).split()

    def burst(self, urls, bearer, prefix, count, *, at_once=None, clients=1, timeout_ms=30_000):
        words = timeout_ms, bearer, ",".join(urls), clients, at_once or count, count, prefix
        return Burst(*map(int, self.ask("burst", *words).split()))

    def receipt(self, url, bearer, *changes, mode="real"):
        """Each change is an OP and its three names."""
        words = itertools.chain(*changes)
        receipt = json.loads(self.ask("receipt", mode, bearer, url, uuid.uuid4().hex, *words))
        # C also has a struct, which must count what the JSON lists.
        for field, summary in receipt.pop("summary", {}).items():
            value = receipt.get(field, 0)
            assert summary == (len(value) if isinstance(value, list) else value), field
        return receipt


@contextmanager
def driving(argv, cache, **environment):
    options = {"stdin": PIPE, "stdout": PIPE, "encoding": "utf-8", "env": os.environ | environment}
    with started([*argv, cache], **options) as process:
        yield Driver(process)
