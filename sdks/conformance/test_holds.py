"""Conformance tests of holds, at an agent and in the fake. C has none."""

import asyncio
import os
import subprocess
import sys
import threading
import time
import uuid
from contextlib import closing, suppress
from pathlib import Path

import pytest
from cluster import BINARY, ROOT, TIMEOUT, eventually, grant, running
from drivers import DRIVERS, driving
from test_fake import CENTURY_MS
from test_plans import Records
from test_stores import PATIENT, Hospital
from test_writes import plain

LANGUAGES = [it for it in ("python", "nodejs", "golang", "java") if it in DRIVERS]
LANGUAGES += ["python-asyncio"] if "python" in DRIVERS else []

everywhere = pytest.mark.parametrize("app", ["agent", "fake"], indirect=True)


class Lapsed(Exception):
    """The product says that the server lost its lease, as it may on a busy machine."""


def with_a_lease(scene):
    """Plays the scene with a new subject, and again only if the lease lapsed meanwhile."""

    def attempt():
        with suppress(Lapsed):
            scene(uuid.uuid4().hex)
            return True

    eventually(attempt)


class App:
    def __init__(self, sdk, urls, bearer):
        self.sdk, self.urls, self.bearer = sdk, urls, bearer

    def ask(self, *words):
        if "not_current" in (reply := self.sdk.ask(*words)):
            print(words, reply)
            raise Lapsed
        return reply

    def attempt(self, s, a="read", r="ward/4", *row, name="", manner="closes", close_ms=1000):
        return self.ask("hold", name, manner, close_ms, s, a, r, *row)

    def hold(self, *question, **terms):
        name = uuid.uuid4().hex
        assert self.attempt(*question, name=name, **terms) == "held"
        return name

    def session(self, name):
        return self.ask("session", name)

    def ending(self, name):
        return eventually(lambda: "closed" in (it := self.sdk.ask("session", name)) and it)

    def write(self, op, s, a="read", r="ward/4"):
        return plain(self.sdk.receipt(self.urls[0], self.bearer, (op, s, a, r)))

    def take_away(self, sessions, *change):
        """The receipt's verdict and holds, and the sessions' states as soon as it has come."""
        receipt = self.write(*change)
        if "serversunheard" in receipt["holds"]:
            print(receipt)
            raise Lapsed
        return receipt["verdict"], receipt["holds"], [self.session(it) for it in sessions]


@pytest.fixture(scope="module")
def cluster():
    """Its own, since other tests' receipts would tell of a server that has had holds."""
    with running() as cluster:
        yield cluster


@pytest.fixture(params=LANGUAGES)
def drive(request):
    language, _, style = request.param.partition("-")
    return lambda cache, **settings: driving(DRIVERS[language], cache, ASYNCIO=style, **settings)


@pytest.fixture
def app(request, drive, cluster):
    is_fake = getattr(request, "param", "") == "fake"
    with drive("fake" if is_fake else cluster.cache) as sdk:
        yield App(sdk, ["fake"], "") if is_fake else App(sdk, cluster.urls, cluster.token)


ONE_CLOSED = "verified", {"closed": 1}, ["closed denied"]


@everywhere
def test_sessions_are_closed_before_the_write_returns(app):
    @with_a_lease
    def _(ana):
        app.write("grant", ana)
        app.write("grant", ana, "read", "病棟 😀")
        released = app.hold(ana)
        assert app.ask("release", released) == app.ask("release", released) == "done"
        # A release is sent in the background, so this write may or may not count it.
        _, holds, states = app.take_away([released], "revoke", ana)
        assert "unconfirmed" not in holds and states == ["open"]

        app.write("grant", ana)
        sessions = [app.hold(ana), app.hold(ana, manner="leaves"), app.hold(ana, "read", "病棟 😀")]
        states = ["closed denied", "closed denied", "open"]
        assert app.take_away(sessions, "revoke", ana) == ("verified", {"closed": 2}, states)
        assert app.take_away(sessions[2:], "suspend", ana) == ONE_CLOSED
        assert app.attempt(ana) == "denied"


@everywhere
def test_a_session_that_does_not_close_is_unconfirmed_and_delays_no_other(app):
    @with_a_lease
    def _(ana):
        app.write("grant", ana)
        sessions = [app.hold(ana, manner=it) for it in ["sticks", "fails", "closes"] * 3]
        states = ["told denied", "told denied", "closed denied"] * 3
        holds = {"closed": 3, "unconfirmed": 6}
        assert app.take_away(sessions, "revoke", ana) == ("unverified", holds, states)


@everywhere
def test_a_session_that_works_on_after_its_callback_is_unconfirmed(app):
    @with_a_lease
    def _(ana):
        app.write("grant", ana)
        sessions = [app.hold(ana, manner=it) for it in ("works_on", "closes")]
        holds, states = {"closed": 1, "unconfirmed": 1}, ["told denied", "closed denied"]
        assert app.take_away(sessions, "revoke", ana) == ("unverified", holds, states)


@everywhere
def test_a_hold_has_its_handles_store_context_and_tuples(app):
    @with_a_lease
    def _(_):
        hospital = Hospital(app.sdk, app.urls, app.bearer)
        hospital.relate("treats", "tuple_when")
        question = hospital.user, "sensitive_reader", PATIENT
        assert app.attempt(hospital.user, "reader", PATIENT) == "unanswerable missing_parameter"
        app.sdk.store(hospital.name, "", "4", hospital.user, "cleared", PATIENT)
        block = "write_tuple", hospital.user, "blocked", PATIENT
        assert app.take_away([app.hold(*question)], *block)[1:] == ONE_CLOSED[1:]

        hospital.write("write_tuple", "user:bo", "treats", PATIENT)
        app.sdk.store(hospital.name, hospital.model)
        pinned = app.hold("user:bo", "reader", PATIENT)
        outcome = app.take_away([pinned], "delete_store", "")
        assert outcome[1:] == ({"closed": 1}, ["closed unanswerable"])


@everywhere
def test_a_hold_has_its_rows_parents_or_links(app):
    @with_a_lease
    def _(ana):
        app.write("grant", ana)
        session = app.hold(ana, "read", "chart/1", "", "ward/4")
        assert app.take_away([session], "revoke", ana) == ONE_CLOSED

    @with_a_lease
    def _(_):
        records = Records(app.sdk, app.urls, app.bearer)
        records.open_store()
        question = records.user, "can_read", "chart:1"
        assert app.attempt(*question) == "unanswerable missing_link"
        assert app.attempt(*question, "ward", "ward:5") == "denied"
        leaving = "delete_tuple", records.user, "nurse", "ward:4"
        assert app.take_away([app.hold(*question, "ward", "ward:4")], *leaving) == ONE_CLOSED


@everywhere
def test_a_malformed_hold_is_a_bad_argument(app):
    assert app.attempt("") == app.attempt("a~") == "bad_argument bad_name"
    for close_ms in (-1, 1001):
        assert app.attempt("ana", close_ms=close_ms) == "bad_argument bad_setting"


def test_heartbeats_keep_a_session_open(app):
    @with_a_lease
    def _(ana):
        app.write("grant", ana)
        session = app.hold(ana)
        time.sleep(1.3)
        assert app.take_away([session], "revoke", ana) == ONE_CLOSED


@pytest.mark.parametrize("fault", ["frozen", "killed"])
def test_sessions_end_with_their_agent_and_new_ones_follow_it_back(app, cluster, fault):
    @with_a_lease
    def _(ana):
        app.write("grant", ana)
        sessions = [app.hold(ana, manner=it) for it in ("sticks", "closes", "leaves")]
        with cluster.frozen(cluster.agent) if fault == "frozen" else cluster.agent_killed():
            assert [app.ending(it) for it in sessions[1:]] == ["closed not_current"] * 2
            with pytest.raises(Lapsed):
                app.hold(ana)

    @with_a_lease
    def _(bo):
        app.write("grant", bo)
        assert app.take_away([app.hold(bo)], "revoke", bo) == ONE_CLOSED


def test_the_next_agent_hears_of_the_sessions_that_have_ended_and_counts_the_others(app, cluster):
    sessions = {}

    @with_a_lease
    def _(ana):
        app.write("grant", ana)
        sessions.update(subject=ana, open=app.hold(ana, manner="works_on"), ended=app.hold(ana))

    def removal():
        return app.write("revoke", sessions["subject"])

    def counts_one():
        receipt = removal()
        assert receipt["verdict"] == "unverified"
        return receipt["holds"].get("unconfirmed") == 1 and "serversunheard" not in receipt["holds"]

    with cluster.agent_killed():
        assert app.ending(sessions["ended"]) == "closed not_current"
    eventually(counts_one)
    assert app.sdk.ask("release", sessions["open"]) == "done"
    eventually(lambda: removal()["verdict"] == "verified")


@pytest.mark.parametrize("was_revoked", [True, False])
def test_an_open_session_still_counts_after_its_agent_has_been_silent(app, cluster, was_revoked):
    sessions = {}

    @with_a_lease
    def _(ana):
        app.write("grant", ana)
        app.write("grant", ana, "read", "ward/5")
        sessions.update(subject=ana, open=app.hold(ana, manner="works_on", close_ms=0))
        sessions.update(witness=app.hold(ana, "read", "ward/5"))

    def holds_of_a_removal():
        def attempt():
            receipt = app.write("revoke", sessions["subject"])
            return "serversunheard" not in receipt["holds"] and receipt

        return eventually(attempt)["holds"]

    if was_revoked:
        assert holds_of_a_removal().get("unconfirmed") == 1
    with cluster.frozen(cluster.agent):
        assert app.ending(sessions["witness"]) == "closed not_current"

    # By then the agent has seen whether the stream has ended.
    @with_a_lease
    def _(bo):
        app.write("grant", bo)
        assert app.take_away([app.hold(bo)], "revoke", bo) == ONE_CLOSED

    assert [holds_of_a_removal().get("unconfirmed") for _ in range(2)] == [1, 1]
    assert app.sdk.ask("release", sessions["open"]) == "done"
    eventually(lambda: "unconfirmed" not in holds_of_a_removal())


def test_no_neighbour_keeps_a_hold(drive, cluster, ana, tmp_path):
    refusals = {"": "bad_argument bad_setting", tmp_path / "cache": "not_current no_agent"}
    for cache, refusal in refusals.items():
        with drive(cache, FALLBACK=cluster.agent["url"]) as sdk:
            App(sdk, cluster.urls, cluster.token).write("grant", ana)
            words = "hold", "", "closes", 1000, ana, "read", "ward/4"
            reply = eventually(lambda: (it := sdk.ask(*words)) in (refusal, "held") and it)
            assert reply == refusal


def test_a_hold_outside_the_scope_is_an_error(drive):
    with running() as cluster, drive(cluster.cache) as sdk:
        app = App(sdk, cluster.urls, cluster.token)
        own, other = (Hospital(sdk, cluster.urls, cluster.token) for _ in range(2))
        other.relate("treats")
        scope = [BINARY, "cert", "scope", "server-1", "--stores", own.name]
        subprocess.run([*scope, "--cluster", cluster.directory], check=True)

        @with_a_lease
        def _(ana):
            sdk.store(other.name)
            assert app.attempt(other.user, "reader", PATIENT) == "unanswerable out_of_scope"
            sdk.store(own.name)
            treats = f"user:{ana}", "treats", PATIENT
            own.write("write_tuple", *treats)
            assert app.take_away([app.hold(*treats)], "delete_tuple", *treats) == ONE_CLOSED


def test_the_fake_ends_sessions_when_it_refuses_or_a_grant_expires(drive):
    with drive("fake") as fake:
        app = App(fake, ["fake"], "")
        app.write("until", "ana")
        app.write("grant", "bo")
        ana, bo = app.hold("ana"), app.hold("bo")
        fake.fake("advance", CENTURY_MS)
        assert [app.ending(ana), app.session(bo)] == ["closed denied", "open"]
        fake.fake("refuse", "no_majority")
        assert app.ending(bo) == "closed not_current"


@pytest.mark.parametrize("drive", LANGUAGES[:1], indirect=True)
def test_a_forked_child_leaves_its_parents_holds_alone_and_has_its_own(app):
    def unix_sockets(pid):
        table = Path("/proc/net/unix").read_text().splitlines()
        unix, own = {f"socket:[{line.split()[6]}]" for line in table}, set()
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                own.add(os.readlink(descriptor))
        return own & unix

    # The writes' event loop has sockets too.
    app.write("grant", "cy")
    others = unix_sockets(app.ask("pid"))

    @with_a_lease
    def _(ana):
        app.write("grant", ana)
        inherited = app.hold(ana)
        parents = unix_sockets(app.ask("pid")) - others
        assert app.ask("fork") == "child"
        assert not parents & unix_sockets(app.ask("pid"))
        assert app.ask("release", inherited) == "done"

        @with_a_lease
        def _(bo):
            app.write("grant", bo)
            assert app.take_away([app.hold(bo)], "revoke", bo) == ONE_CLOSED

        assert app.ask("exit") == "parent"
        assert app.take_away([inherited], "revoke", ana) == ONE_CLOSED
        assert parents


@pytest.mark.parametrize("hooks", ["hooked", "unhooked"])
@pytest.mark.parametrize("threads", ["native", "gevent"])
def test_in_python_a_parent_and_its_child_each_hear_of_a_revocation(cluster, threads, hooks):
    host = [sys.executable, ROOT / "sdks/conformance/python/forking_host.py", threads, hooks]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}

    def hear(process):
        if (word := process.stdout.readline().strip()) == "not_current":
            raise Lapsed
        return word

    @with_a_lease
    def _(ana):
        cluster.write(grant(ana))
        with (
            driving(DRIVERS["python"], cluster.cache) as sdk,
            subprocess.Popen([*host, cluster.cache, ana], **pipes) as both,
        ):
            assert hear(both) == "held"
            receipt = App(sdk, cluster.urls, cluster.token).take_away([], "revoke", ana)
            assert [hear(both), hear(both)] == ["denied", "denied"]
            assert receipt == ("verified", {"closed": 2}, [])


BLOCKED_LOOP = """
const [sdk, cache, subject] = process.argv.slice(1);
require(sdk).Cache.open(cache).hold(subject, "read", "ward/4").then(({ signal }) => {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1300);
  setTimeout(() => console.log(signal.aborted ? "revoked" : "open"), 100);
}, (error) => console.log(error.name));
"""


def test_in_nodejs_a_hold_survives_a_blocked_loop_and_lets_the_program_end(cluster, ana):
    cluster.write(grant(ana))
    argv = ["node", "--eval", BLOCKED_LOOP, ROOT / "sdks/node", cluster.cache, ana]
    eventually(lambda: subprocess.check_output(argv, timeout=TIMEOUT) == b"open\n")


def test_in_python_a_hold_that_is_misused_grants_and_confirms_nothing():
    import inforce

    fake, question = inforce.Fake(), ("ana", "read", "ward/4")
    with pytest.raises(TypeError):
        bool(fake.cache.hold(*question))
    fake.grant(*question)
    with pytest.raises(inforce.BadArgument), fake.cache.hold(*question, on_revoke=asyncio.sleep):
        pass
    with closing(asyncio.sleep(0)) as never_awaited:
        with fake.cache.hold(*question, on_revoke=lambda: never_awaited):
            assert fake.revoke(*question).holds == inforce.Holds(unconfirmed=1)


def revoke_amid_python_block(block, on_revoke):
    """The receipt's holds, and how the block's task had ended by then."""
    import inforce

    fake, question = inforce.Fake(), ("ana", "read", "ward/4")
    fake.grant(*question)

    async def session(entered):
        try:
            async with fake.cache.hold(*question, on_revoke=on_revoke, close_within=1):
                entered.set()
                await block()
        except inforce.Denied:
            return "interrupted"
        await asyncio.sleep(0)
        return "left"

    async def main():
        task = asyncio.create_task(session(entered := asyncio.Event()))
        await entered.wait()
        receipt = await fake.admin.write_async([inforce.change.revoke(*question)])
        return receipt.holds.closed, task.result() if task.done() else "running"

    return asyncio.run(main())


def test_in_python_an_async_block_that_outstays_its_callback_is_interrupted():
    async def deaf():
        with suppress(asyncio.CancelledError):
            await asyncio.sleep(60)
        await asyncio.sleep(60)

    told = asyncio.Event()
    assert revoke_amid_python_block(told.wait, told.set) == (1, "left")
    assert revoke_amid_python_block(asyncio.Event().wait, lambda: None) == (1, "interrupted")
    assert revoke_amid_python_block(deaf, lambda: None) == (0, "running")
    assert revoke_amid_python_block(asyncio.Event().wait, lambda: 1 / 0) == (0, "running")


def test_in_python_a_block_is_interrupted_only_where_that_ends_its_work():
    def in_thread(start):
        async def block():
            done = threading.Event()
            try:
                await start(done.wait)
            finally:
                done.set()

        return block

    async def in_a_generator():
        async def readings():
            yield await asyncio.sleep(60)

        async for _ in readings():
            pass

    async def soon_asleep():
        await asyncio.to_thread(time.sleep, 0.55)
        await asyncio.sleep(60)

    for block in (
        in_thread(asyncio.to_thread),
        in_thread(lambda work: asyncio.get_running_loop().run_in_executor(None, work)),
        lambda: asyncio.shield(asyncio.sleep(60)),
        lambda: asyncio.wait([asyncio.create_task(asyncio.sleep(60))]),
    ):
        assert revoke_amid_python_block(block, lambda: None) == (0, "running")
    for block in (in_a_generator, soon_asleep):
        assert revoke_amid_python_block(block, lambda: None) == (1, "interrupted")
