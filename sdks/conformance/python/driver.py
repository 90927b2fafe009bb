"""The Python driver. ../drivers.py describes its commands."""

import asyncio
import dataclasses
import functools
import json
import os
import sys
import threading
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import datetime, timedelta, timezone

import inforce
from inforce import change

KINDS = {
    inforce.NotCurrent: "not_current",
    inforce.BadArgument: "bad_argument",
    inforce.Unanswerable: "unanswerable",
}
WARDS = {"wards": ["4"]}

fake = inforce.Fake()
cache = inforce.Cache.open(
    sys.argv[1] or None,
    grace=int(os.getenv("GRACE_MS", "0")) / 1000 or None,
    fallback=[url for url in os.getenv("FALLBACK", "").split(",") if url],
    token=os.getenv("FALLBACK_TOKEN"),
    ca_file=os.getenv("FALLBACK_CA"),
    decision_log=os.getenv("DECISION_LOG"),
)
if sys.argv[1] == "fake":
    cache = fake.cache
store = ""
sessions: dict[str, str] = {}
holds: dict[str, tuple[inforce.Hold, ExitStack]] = {}


def run(command: str, *words: str) -> str:
    try:
        return COMMANDS[command](*words)
    except inforce.WriteError as error:
        return f"{error.outcome} {error.reason}"
    except (inforce.NotCurrent, inforce.BadArgument, inforce.Unanswerable) as error:
        return f"{KINDS[type(error)]} {error.reason}"


def choose(name: str, model: str, *given: str) -> str:
    global cache, store
    if given:
        ward, u, r, o = given
        condition = {"name": "on_ward", "context": WARDS}
        extra = {"user": u, "relation": r, "object": o, "condition": condition}
        cache = cache.store(name, context={"ward": ward}, contextual_tuples=[extra])
    else:
        cache = cache.store(name, model=model or None)
    store = name
    return "done"


def request() -> str:
    global cache
    cache = cache.for_request()
    return "done"


def check(token: str, wait_ms: str, s: str, a: str, r: str) -> str:
    return show(cache.check(s, a, r, at_least=token or None, wait=int(wait_ms) / 1000 or None))


def many(token: str, wait_ms: str, *names: str) -> str:
    at_least, wait = token or None, int(wait_ms) / 1000
    if wait:
        decisions = asyncio.run(
            cache.check_many_async(triples(names), at_least=at_least, wait=wait)
        )
    else:
        decisions = cache.check_many(triples(names), at_least=at_least)
    return " ".join(map(show, decisions))


def linked(s: str, a: str, r: str, relation: str, *users: str) -> str:
    if relation:
        return show(cache.check(s, a, r, links={relation: users}))
    return show(asyncio.run(cache.check_async(s, a, r, parents=users)))


def plan(token: str, wait_ms: str, s: str, a: str, type: str, format: str, *words: str) -> str:
    columns: dict[str, inforce.Link | inforce.Parent] = {}
    table = {"id": inforce.Field("t.id", "integer")}
    for name, link, kind, via, many in zip(*[iter(words)] * 5):
        column = inforce.Link(link, kind=kind or None, via=via or None, many=bool(many))
        columns[name] = column if link else inforce.Parent(kind, many=bool(many))
        rows = {"from_": "m", "where": "m.id = t.id"} if many else {}
        table[name] = inforce.Field(f"{'m' if many else 't'}.{name}", "integer", **rows)
    if wait := int(wait_ms) / 1000:
        planning = cache.plan_async(s, a, type, columns=columns, at_least=token or None, wait=wait)
        planned = asyncio.run(planning)
    else:
        planned = cache.plan(s, a, type, columns=columns, at_least=token or None)
    rendered = planned.filter
    if format == "cerbos":
        rendered = planned.cerbos(**{name: it.type for name, it in table.items()})
    elif format != "tree":
        rendered = planned.sql(
            "sqlite" if format == "sqlite" else "postgresql", "?", **table
        )._asdict()
    return f"{planned.position} {json.dumps(rendered)}"


def hold(name: str, manner: str, close_ms: str, s: str, a: str, r: str, *row: str) -> str:
    """With the variable ASYNCIO, the session is on an event loop."""

    def tell() -> float:
        sessions[name] = "told"
        if manner == "fails":
            raise OSError("the session would not close")
        return 3600 if manner == "sticks" else 0.05

    def finish() -> None:
        if manner != "works_on":
            sessions[name] = "closed"
            held.__exit__()

    def close() -> None:
        time.sleep(tell())
        finish()

    async def close_async() -> None:
        await asyncio.sleep(tell())
        finish()

    def leave() -> None:
        held.wait()
        close()

    held = cache.hold(
        *(s, a, r),
        on_revoke=close_async if os.getenv("ASYNCIO") else None if manner == "leaves" else close,
        close_within=int(close_ms) / 1000,
        links={row[0]: row[1:]} if row and row[0] else None,
        parents=row[1:] if row and not row[0] else None,
    )
    block = ExitStack()
    try:
        if os.getenv("ASYNCIO"):
            on_loop(held.__aenter__())
            block.callback(lambda: on_loop(held.__aexit__()))
        else:
            block.enter_context(held)
            if manner == "leaves":
                threading.Thread(target=leave, daemon=True).start()
    except inforce.Denied:
        return "denied"
    holds[name] = held, block
    return "held"


@functools.cache
def background_loop() -> asyncio.AbstractEventLoop:
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return loop


def on_loop(call: Coroutine[None, None, object]) -> None:
    asyncio.run_coroutine_threadsafe(call, background_loop()).result()


def session(name: str) -> str:
    return f"{sessions[name]} {holds[name][0].reason}" if name in sessions else "open"


def release(name: str) -> str:
    holds[name][1].close()
    return "done"


def write(timeout_ms: str, bearer: str, urls: str, id: str, *words: str) -> str:
    writing = admin(urls, bearer, int(timeout_ms) / 1000).write_async(
        batch(words),
        id=id or None,
        reason="conformance",
        refuse=["unknown_subject", "lifts_lockout"],
    )
    receipt = asyncio.run(writing)
    return f"in_force {receipt.position} {receipt.token} {receipt.created or ''}"


def commit(bearer: str, urls: str, source: str, server: str) -> str:
    done = admin(urls, bearer, 30).wait_for_commit(source, server)
    return f"{done.lsn} {done.token} {done.bad_rows}"


def burst(
    timeout_ms: str, bearer: str, urls: str, clients: str, at_once: str, count: str, prefix: str
) -> str:
    admins = [admin(urls, bearer, int(timeout_ms) / 1000) for _ in range(int(clients))]

    def revoke(at: int) -> None:
        admins[at % len(admins)].write([change.revoke(f"{prefix}{at}", "read", "ward/4")])

    began = time.monotonic()
    with ThreadPoolExecutor(int(at_once)) as pool:
        writes = [pool.submit(revoke, at) for at in range(int(count))]
    in_force = sum(write.exception() is None for write in writes)
    return f"{in_force} {round((time.monotonic() - began) * 1000)}"


def receipt(mode: str, bearer: str, url: str, id: str, *words: str) -> str:
    writing = admin(url, bearer, 30).write_async(
        batch(words),
        id=id,
        dry_run=mode == "dry",
        waive=["lifts_lockout"] if mode == "waive" else [],
    )
    return json.dumps(dataclasses.asdict(asyncio.run(writing)))


def admin(urls: str, bearer: str, timeout: float) -> inforce.Admin:
    return fake.admin if urls == "fake" else inforce.Admin(urls.split(","), bearer, timeout=timeout)


def batch(words: tuple[str, ...]) -> list[change.Change]:
    return [it for at in range(0, len(words), 4) for it in changes(*words[at : at + 4])]


def changes(op: str, s: str, a: str, r: str) -> list[change.Change]:
    if op == "write_model":
        return [change.write_model(store, json.loads(s))]
    far = datetime(2100, 1, 1, tzinfo=timezone.utc)
    plain = {
        "grant": change.grant(s, a, r),
        "revoke": change.revoke(s, a, r),
        "create_store": change.create_store(store),
        "delete_store": change.delete_store(store),
        "retire_model": change.retire_model(store, s),
        "supply": change.supply(store, s),
        "unsupply": change.unsupply(store, s),
        "write_tuple": change.write_tuple(store, s, a, r),
        "tuple_until": change.write_tuple(store, s, a, r, far),
        "tuple_when": change.when(change.write_tuple(store, s, a, r), "on_ward", WARDS),
        "tuple_unset": change.when(change.write_tuple(store, s, a, r), "on_ward", {"wards": None}),
        "tuple_bare": change.with_old_condition(change.write_tuple(store, s, a, r), "remove"),
        "delete_tuple": change.delete_tuple(store, s, a, r),
    }
    every = {
        "until": change.grant(s, a, r, far),
        "revoke_all": change.revoke_all(s),
        "suspend": change.suspend(s),
        "resume": change.resume(s),
        "join": change.join(s, r),
        "leave": change.leave(s, r),
        "define_role": change.define_role(s, [a, r]),
        "set_parent": change.set_parent(s, r),
        "unset_parent": change.unset_parent(s, r),
    }
    return list(every.values()) if op == "every" else [(plain | every)[op]]


def control(method: str, *words: str) -> str:
    if method == "advance":
        fake.advance(timedelta(milliseconds=int(words[0])))
    else:
        getattr(fake, method)(*words)
    return "done"


def threads(rounds: str, *command: str) -> str:
    with ThreadPoolExecutor(4) as pool:
        replies = pool.map(lambda _: {run(*command) for _ in range(int(rounds))}, range(4))
        return "\t".join(set[str]().union(*replies))


def crowd(count: str, s: str, a: str, r: str) -> str:
    async def ask() -> str:
        try:
            return show(await cache.check_async(s, a, r, wait=0))
        except inforce.NotCurrent as error:
            return f"not_current {error.reason}"

    async def main() -> str:
        replies, ticks = asyncio.gather(*(ask() for _ in range(int(count)))), 0
        while (await asyncio.wait([replies], timeout=0.001))[1]:
            ticks += 1
        return "\t".join([*set(await replies), str(ticks)])

    return asyncio.run(main())


def fork() -> str:
    if not (child := os.fork()):
        return "child"
    return "parent" if os.waitpid(child, 0)[1] == 0 else "the child failed"


def timed(handle: Callable[[], inforce.Cache], rounds: str, *names: str) -> str:
    questions, allowed, began = triples(names), 0, time.perf_counter_ns()
    for _ in range(int(rounds)):
        own = handle()
        for subject, action, resource in questions:
            if own.check(subject, action, resource):
                allowed += 1
    return f"{allowed} {time.perf_counter_ns() - began}"


def triples(names: tuple[str, ...]) -> list[tuple[str, str, str]]:
    return list(zip(names[::3], names[1::3], names[2::3]))


def show(decision: inforce.Decision) -> str:
    assert bool(decision) == decision.allowed
    return f"{'allow' if decision else 'deny'} {decision.position}"


COMMANDS: dict[str, Callable[..., str]] = {
    "check": check,
    "many": many,
    "linked": linked,
    "plan": plan,
    "store": choose,
    "request": request,
    "hold": hold,
    "session": session,
    "release": release,
    "write": write,
    "commit": commit,
    "burst": burst,
    "receipt": receipt,
    "threads": threads,
    "crowd": crowd,
    "fake": control,
    "fork": fork,
    "pid": lambda: str(os.getpid()),
    "time": functools.partial(timed, lambda: cache),
    "requests": functools.partial(timed, lambda: cache.for_request()),
}

while (line := sys.stdin.buffer.readline().decode().removesuffix("\n")) not in ("", "exit"):
    print(run(*line.replace("^", "\0").replace("~", "\ud800").split("\t")), flush=True)
