"""Conformance tests of checks, run against every language's SDK."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import TIMEOUT, eventually, grant, revoke
from drivers import driving

LONG_MS = TIMEOUT * 1000 // 2


def reading(subject):
    return (subject, "read", "ward/4")


def test_a_check_reflects_every_write_that_has_returned(sdk, cluster, ana):
    for change, verdict in [(grant, "allow"), (revoke, "deny")] * 20:
        written = cluster.write(change(ana))
        answer, position = sdk.answer(ana)
        assert answer == verdict and int(position) >= written["position"]


def test_a_frozen_agent_means_a_refusal_and_waiting_outlasts_it(sdk, cluster, ana):
    cluster.write(grant(ana))
    assert sdk.answer(ana)[0] == "allow"
    with ThreadPoolExecutor() as pool:
        with cluster.frozen(cluster.agent):
            cluster.write(revoke(ana))
            assert sdk.check(ana)[0] == "not_current"
            assert sdk.many([reading(ana)])[0] == "not_current"
            began = time.monotonic()
            assert sdk.check(ana, wait_ms=200)[0] == "not_current"
            assert time.monotonic() - began >= 0.2
            waiting = pool.submit(sdk.check, ana, wait_ms=LONG_MS)
            time.sleep(0.1)
        assert waiting.result()[0] == "deny"


def test_a_handle_outlives_its_agent_also_in_a_forked_child(sdk, cluster, ana):
    cluster.write(grant(ana))
    assert sdk.answer(ana)[0] == "allow"
    assert sdk.ask("fork") == "child"
    assert sdk.answer(ana)[0] == "allow"
    with cluster.agent_killed():
        cluster.write(revoke(ana))
        assert sdk.check(ana) == ["not_current", "agent_dead"]
    assert sdk.answer(ana)[0] == "deny"
    assert sdk.ask("exit") == "parent"
    assert sdk.answer(ana)[0] == "deny"


def test_a_handle_can_be_opened_before_there_is_a_cache(argv, cluster, ana, tmp_path):
    path = tmp_path / "cache"
    with driving(argv, path) as sdk:
        assert sdk.check(ana) == ["not_current", "no_cache"]
        path.write_bytes(b"garbage" * 10_000)
        assert sdk.check(ana) == ["not_current", "unreadable"]
        path.unlink()
        path.symlink_to(cluster.cache)
        assert sdk.answer(ana)[0] == "deny"


def test_threads_see_each_write_whole(sdk, cluster, ana):
    """A grant passes between two subjects. Each answer must name its holder at that position."""
    pair, holders, replies, enough = [ana, f"{ana}'s twin"], {}, set(), threading.Event()

    def give(holder):
        written = cluster.write(grant(pair[holder]), revoke(pair[1 - holder]))
        holders[written["position"]] = holder

    def keep_passing():
        while not enough.is_set():
            give(len(holders) % 2)

    def look():
        command = ["threads", 2000, "many", "", 0, *reading(pair[0]), *reading(pair[1])]
        replies.update(
            it for it in sdk.ask(*command).strip().split("\t") if "not_current" not in it
        )
        return len(replies) >= 20

    give(0)
    with ThreadPoolExecutor() as pool:
        passing = pool.submit(keep_passing)
        try:
            eventually(look)
        finally:
            enough.set()
        passing.result()
    for reply in replies:
        at = int(reply.split()[1])
        holder = holders[max(position for position in holders if position <= at)]
        assert reply == [f"allow {at} deny {at}", f"deny {at} allow {at}"][holder]


def test_many_answers_come_in_order(sdk, cluster, ana):
    subjects = [f"{ana}/{number}" for number in range(1000)]
    cluster.write(*map(grant, subjects[::3]))
    reply = sdk.many(map(reading, subjects), wait_ms=LONG_MS)
    assert reply[::2] == ["deny" if number % 3 else "allow" for number in range(1000)]
    assert len(set(reply[1::2])) == 1
    assert sdk.many([], wait_ms=LONG_MS) == []


def test_a_token_is_honoured_or_the_check_refused(sdk, cluster, ana):
    token = cluster.write(grant(ana))["token"]
    position, origin = token.split("-")
    ahead, foreign = f"{int(position) + 5}-{origin}", f"1-{int(origin, 16) ^ 1:016x}"
    assert sdk.answer(ana, token=token)[0] == "allow"
    for ask, question in [(sdk.check, ana), (sdk.many, [reading(ana)])]:
        eventually(lambda: ask(question, token=ahead) == ["not_current", "behind"])
        eventually(lambda: ask(question, token=foreign) == ["not_current", "other_origin"])
        for malformed in ["17", "~", f"{token}^"]:
            assert ask(question, token=malformed) == ["bad_argument", "bad_token"]
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(sdk.many, [reading(ana)], token=ahead, wait_ms=LONG_MS)
        time.sleep(0.1)
        for _ in range(5):
            cluster.write(revoke(ana))
        assert waiting.result()[0] == "deny"


def in_each_place(name, filler):
    return [(name, filler, filler), (filler, name, filler), (filler, filler, name)]


def test_names_are_compared_byte_for_byte(sdk, cluster, ana):
    lookalikes = {
        "Zo\u00eb": "Zoe\u0308",
        "看護師": "看護",
        "😀": "😁",
        "\ufffd": "?",
        " a ": "a",
        "x" * 1024: "x" * 1023,
        "é" * 512: "é" * 511 + "è",
        "😀" * 256: "😀" * 255,
    }
    for names, verdict in [(lookalikes.keys(), "allow"), (lookalikes.values(), "deny")]:
        questions = [question for name in names for question in in_each_place(name, ana)]
        if verdict == "allow":
            cluster.write(*(grant(*question) for question in questions))
        assert {sdk.answer(*question)[0] for question in questions} == {verdict}
        assert set(sdk.many(questions, wait_ms=LONG_MS)[::2]) == {verdict}


def test_a_bad_name_is_not_mended_into_one_that_is_allowed(sdk, cluster, ana):
    mended = ["a", "ab", "a\ufffd", "a?", "x" * 1024, "x" * 1023, "é" * 512]
    cluster.write(*(grant(*question) for name in mended for question in in_each_place(name, ana)))
    too_long = ["x" * 1025, "x" * 1023 + "😀", "x" * 1024 + "😀", "é" * 513, "x" * 100_000]
    for name in ["", "a^b", "a~", "a~b", *too_long]:
        for question in in_each_place(name, ana):
            assert sdk.check(*question) == ["bad_argument", "bad_name"]
            assert sdk.many([reading(ana), question], wait_ms=2 * LONG_MS)[1] == "bad_name"


def test_a_walk_that_outgrows_the_stack_is_answered(sdk, cluster, ana):
    joins = [{"op": "join", "subject": ana, "group": f"{ana}/{number}"} for number in range(1100)]
    cluster.write(grant(f"{ana}/1099"), *joins)
    assert sdk.answer(ana)[0] == "allow"
