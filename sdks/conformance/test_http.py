"""Conformance tests of a handle with no local cache, for which an agent answers over HTTP."""

import pytest
import test_checks
from cluster import grant, revoke
from drivers import driving


@pytest.fixture
def sdk(bare_argv, cluster):
    with driving(bare_argv, "", FALLBACK=cluster.agent["url"]) as driver:
        yield driver


@pytest.mark.parametrize(
    "as_with_a_cache",
    [
        test_checks.test_a_check_reflects_every_write_that_has_returned,
        test_checks.test_many_answers_come_in_order,
        test_checks.test_a_token_is_honoured_or_the_check_refused,
        test_checks.test_names_are_compared_byte_for_byte,
    ],
)
def test_checks_are_answered(as_with_a_cache, sdk, cluster, ana):
    as_with_a_cache(sdk, cluster, ana)


def test_a_frozen_agent_means_a_refusal(sdk, cluster, ana):
    cluster.write(grant(ana))
    assert sdk.answer(ana)[0] == "allow"
    with cluster.frozen(cluster.agent):
        cluster.write(revoke(ana))
        assert sdk.check(ana) == ["not_current", "no_neighbour"]
    assert sdk.answer(ana)[0] == "deny"


def test_a_call_that_is_too_large_for_an_agent_says_so(sdk):
    assert sdk.many([("ana", "read", "ward/4")] * 1001) == ["not_current", "too_many_questions"]


def test_a_local_cache_is_of_no_use_in_the_same_bare_surroundings(bare_argv, cluster):
    with driving(bare_argv, cluster.cache) as sdk:
        assert sdk.check("ana")[1] in ("no_cache", "foreign_clock", "unreadable")
