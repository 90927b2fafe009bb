"""The natural `if` on a result allows nothing wrongly: it is right, or it is an error.

Go and Java take only booleans in an `if`, so they need no test.
"""

import asyncio
import subprocess
from unittest import mock

import pytest
from cluster import ROOT
from test_hosts import printed_by

NODE_PROGRAM = """
const { Fake, change } = require(process.argv[1]);
const fake = new Fake();
const ask = (subject) => fake.cache.checkWaiting(subject, "read", "it").catch((it) => it.name);
(async () => {
  fake.grant("team", "read", "it");
  await fake.admin.write([change.join("ana", "team"), change.grant("ana", "read", "it")]);
  console.log(await ask("ana"), await ask("bo"));
  console.log(...["ana", "team"].map((subject) => fake.revoke(subject, "read", "it").verified));
  fake.refuse();
  console.log(await ask("ana"));
})();
"""

C_PROGRAM = r"""
#include <inforce.h>
#include <stdio.h>
#define IT ",\"action\":\"read\",\"resource\":\"it\"}"
#define WRITE(id, changes) inforce_text_of("{\"id\":\"" id "\",\"changes\":[" changes "]}")
#define ALLOWS(subject, error) inforce_allows(cache, reading(subject), NULL, error)

static inforce_question reading(const char *who) {
    return (inforce_question){inforce_text_of(who), inforce_text_of("read"), inforce_text_of("it")};
}

int main(void) {
    inforce_fake *fake = inforce_fake_new();
    inforce_cache *cache = inforce_fake_cache(fake);
    inforce_findings found;
    inforce_status denied, refused;
    if (inforce_fake_write(fake, WRITE("1", "{\"op\":\"grant\",\"subject\":\"team\"" IT
            ",{\"op\":\"join\",\"subject\":\"ana\",\"group\":\"team\"}"
            ",{\"op\":\"revoke\",\"subject\":\"ana\"" IT), NULL, &found, NULL))
        return 1;
    printf("%d %d\n", found.verdict, found.access_remains);
    printf("%d %d %d\n", ALLOWS("ana", NULL), ALLOWS("bo", &denied), ALLOWS("", NULL));
    if (inforce_fake_refuse(fake, "no_majority", NULL))
        return 1;
    printf("%d\n", ALLOWS("ana", &refused));
    return denied != INFORCE_OK || refused != INFORCE_NOT_CURRENT;
}
"""


@pytest.fixture
def fake():
    import inforce

    fake = inforce.Fake()
    fake.grant("ana", "read", "it")
    return fake


def reading(*subjects):
    return [(subject, "read", "it") for subject in subjects]


def test_python_gives_several_decisions_no_truth_value(fake):
    ask = fake.cache.check_many, lambda it: asyncio.run(fake.cache.check_many_async(it))
    for check_many in ask:
        for subjects in [(), ("bo",), ("ana", "bo")]:
            with pytest.raises(TypeError):
                bool(check_many(reading(*subjects)))
        decisions = check_many(reading("ana", "bo"))
        assert isinstance(decisions, list) and list(map(bool, decisions)) == [True, False]


def test_python_gives_an_unawaited_call_no_truth_value(fake):
    for call in [
        fake.cache.check_async("bo", "read", "it"),
        fake.cache.check_many_async(reading("bo")),
        fake.admin.write_async([]),
    ]:
        with pytest.raises(TypeError):
            bool(call)
        call.close()


def test_python_calls_are_still_coroutines_to_asyncio_and_to_mocks(fake):
    def ask():
        return fake.cache.check_async("ana", "read", "it")

    async def main():
        cancelled = asyncio.create_task(ask())
        cancelled.cancel()
        with pytest.raises(asyncio.CancelledError):
            await cancelled
        await mock.create_autospec(fake.cache).check_async("ana", "read", "it")
        return await asyncio.gather(ask(), asyncio.create_task(ask()), asyncio.wait_for(ask(), 60))

    assert all(asyncio.run(main())) and asyncio.run(ask())


def test_python_takes_only_a_verified_verdict_for_true(fake):
    from inforce import change

    fake.admin.write([change.join("ana", "team"), change.grant("team", "read", "it")])
    for subject, verdict in [("ana", "access_remains"), ("team", "verified")]:
        receipt = fake.revoke(subject, "read", "it")
        assert receipt.verdict == verdict
        assert bool(receipt.verdict) == receipt.verified == (verdict == "verified")


def test_nodejs_has_a_boolean_for_a_waiting_check_and_for_a_verdict():
    printed = printed_by("node", "--eval", NODE_PROGRAM, ROOT / "sdks/node")
    assert printed == ["true", "false", "false", "true", "NotCurrent"]


def compile_c(source, *flags):
    argv = ["cc", "-I", ROOT / "sdks/c/include", *flags]
    return subprocess.run(argv, input=source, text=True, capture_output=True)


@pytest.mark.parametrize("language", ["c", "c++"])
@pytest.mark.parametrize(
    "call", ["check(0, *q, 0, d, 0)", "check_many(0, q, 1, 0, &d->allowed, 0, 0)"]
)
def test_c99_takes_a_checks_status_for_no_condition(call, language):
    def compiles(body, *flags):
        source = f"""#include <inforce.h>
            #define CALL inforce_{call}
            int f(inforce_question *q, inforce_decision *d) {{ {body}; return 0; }}"""
        return compile_c(source, *flags, "-fsyntax-only", "-x", language, "-").returncode == 0

    for body in ["if (CALL) return 1", "if (!CALL) return 1", "return d && CALL"]:
        assert not compiles(body) and not compiles(body, "-isystem", ROOT / "sdks/c/include"), body
    for body in [
        "if (CALL == INFORCE_OK && d->allowed) return 1",
        "switch (CALL) { case INFORCE_OK: return d->allowed; default: break; }",
        "inforce_status status = CALL; if (status) return -1",
    ]:
        assert compiles(body, "-Wall", "-Wextra", "-Wconversion", "-pedantic", "-Werror"), body


def test_c99_has_a_boolean_for_a_check_and_for_a_verdict(tmp_path):
    library = ROOT / "target/debug/libinforce_c.so"
    built = compile_c(C_PROGRAM, "-o", tmp_path / "it", "-x", "c", "-", "-x", "none", library)
    assert built.returncode == 0, built.stderr
    assert printed_by(tmp_path / "it") == "0 1   1 0 0   0".split()
