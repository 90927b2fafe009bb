"""Every client sends a write again by the same rules, which journal/retry-budgets.md lists."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import ROOT, eventually, revoke
from drivers import DRIVERS, RUST, driving
from stand_ins import FOREVER, StandIn, down, serving

WINDOW = 1024
MAX_TOKENS = 2 * WINDOW
TOKENS_PER_SECOND = 100


@pytest.fixture
def client(argv):
    with driving(RUST if argv == DRIVERS.get("c99") else argv, "fake") as driver:
        yield driver


def test_500_writes_leave_a_silent_node_together_after_a_few_probes(client):
    silent, other = StandIn(write_seconds=FOREVER, probe_seconds=FOREVER), StandIn()
    with serving(silent, other) as urls:
        assert client.burst(urls, "token", "ana", 500).in_force == 500
    assert other.first_write_at - silent.first_write_at < 2.9, "it waited for the attempt's timeout"
    assert other.writes == 500 and silent.probes < 30


def test_a_write_passes_over_two_silent_nodes_in_a_row(client):
    first, second = (StandIn(write_seconds=FOREVER, probe_seconds=FOREVER) for _ in range(2))
    with serving(first, second, other := StandIn()) as urls:
        assert client.burst(urls, "token", "ana", 1).in_force == 1
    assert other.first_write_at - first.first_write_at < 2.9, "it waited for the attempt's timeout"


def test_a_node_that_answers_some_writes_is_alive_though_it_answers_no_probe(client):
    busy, other = StandIn(backlog_seconds=0.02, probe_seconds=FOREVER), StandIn()
    with serving(busy, other) as urls:
        assert client.burst(urls, "token", "ana", 50).in_force == 50
    assert (busy.writes, other.writes) == (50, 0)


def test_an_attempt_outlasts_its_timeout_while_the_node_answers_other_writes(client):
    with serving(busy := StandIn(write_seconds=0.5, backlog_seconds=0.1)) as urls:
        burst = client.burst(urls, "token", "ana", 60)
    assert (burst.in_force, busy.writes) == (60, 60)
    assert burst.milliseconds > 3000, "no attempt reached its timeout, so nothing was tested"


@pytest.mark.parametrize(
    "fault",
    [
        {"write_seconds": FOREVER},
        {"trickles": True},
        # A backlog builds only if the first write is still there when the next arrives.
        {"write_seconds": 0.5, "backlog_seconds": 0.1},
    ],
    ids=["silent", "trickling", "busy"],
)
def test_no_write_outlasts_the_timeout_that_its_caller_gave(client, fault):
    with serving(StandIn(**fault)) as urls:
        burst = client.burst(urls, "token", "ana", 60, timeout_ms=1000)
    assert burst.in_force < 60 and 900 < burst.milliseconds < 2900


def test_a_node_that_answers_probes_is_alive_though_it_answers_no_write(client):
    slow, other = StandIn(write_seconds=1), StandIn()
    with serving(slow, other) as urls:
        assert client.burst(urls, "token", "ana", 20).in_force == 20
    assert (slow.writes, other.writes) == (20, 0) and 0 < slow.probes < 20


def test_later_writes_go_to_the_next_node_once_one_says_that_it_is_slow(client):
    slow, other = StandIn(says_it_is_slow=True), StandIn()
    with serving(slow, other) as urls:
        assert client.burst(urls, "token", "ana", 10, at_once=1).in_force == 10
    assert (slow.writes, other.writes) == (1, 9)


def test_a_burst_waits_in_the_client_for_a_place_in_its_window(client):
    node = StandIn(write_seconds=1.5)
    with serving(node) as urls:
        assert client.burst(urls, "token", "ana", 1500).in_force == 1500
    assert node.most_in_flight <= WINDOW


def test_nodejs_does_not_count_its_own_delay_in_sending_a_write_against_the_node():
    program = """
    const { Admin, change } = require(process.argv[1]);
    new Admin([process.argv[2]], "token").write([change.revoke("ana", "read", "ward/4")]);
    // After the attempt has begun, and before it has a connection.
    process.nextTick(async () => {
      for (let turn = 0; turn < 20; turn++) await null;
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2500);
    });
    """
    with serving(node := StandIn(write_seconds=1)) as urls:
        subprocess.run(["node", "--eval", program, ROOT / "sdks/node", *urls], check=True)
    assert node.writes == 1


def test_retries_stay_within_the_budget_and_all_succeed_once_the_overload_is_over(client):
    nodes = [StandIn(is_overloaded=True) for _ in range(3)]

    def retries():
        return sum(node.writes for node in nodes) - 500

    with ThreadPoolExecutor() as pool, serving(*nodes) as urls:
        began = time.monotonic()
        burst = pool.submit(client.burst, urls, "token", "ana", 500)
        eventually(lambda: retries() >= MAX_TOKENS)
        time.sleep(3)
        assert retries() <= MAX_TOKENS + TOKENS_PER_SECOND * (time.monotonic() - began)
        for node in nodes:
            node.is_overloaded = False
        assert burst.result().in_force == 500


def test_every_attempt_states_the_seconds_since_the_first(client):
    with ThreadPoolExecutor() as pool, serving(node := StandIn(is_overloaded=True)) as urls:
        began = time.monotonic()
        burst = pool.submit(client.burst, urls, "token", "ana", 1)
        eventually(lambda: max(node.ages, default=0) >= 2 or burst.done())
        node.is_overloaded = False
        assert burst.result().in_force == 1
    assert len(node.ages) == node.writes and node.ages == sorted(node.ages)
    assert 2 <= node.ages[-1] <= time.monotonic() - began


def test_no_attempt_starts_without_the_time_that_the_last_refusal_took(client):
    # The second refusal comes after 4.8 s, so a third attempt could only be cut short.
    node = StandIn(is_overloaded=True, write_seconds=2.4)
    with serving(node) as urls:
        assert client.burst(urls, "token", "ana", 1, timeout_ms=6200).in_force == 0
    assert node.writes <= 2


def test_a_refusal_is_reported_though_a_later_attempt_leaves_the_write_in_doubt(argv):
    node = StandIn(is_overloaded=True, answers=1)
    with serving(node) as urls, driving(argv, "fake") as sdk:
        failure = sdk.write(urls, "token", own_id(argv), revoke("ana"), timeout_ms=4000)
    assert failure == ["unknown", "overloaded"] and node.writes > 1


def test_a_refusal_is_reported_though_the_other_nodes_are_down(argv):
    with serving(StandIn(is_overloaded=True)) as urls, driving(argv, "fake") as sdk, down() as url:
        urls += [url] * 6
        failure = sdk.write(urls, "token", own_id(argv), revoke("ana"), timeout_ms=2000)
    assert failure[1] == "overloaded"


def own_id(argv):
    """C makes up none."""
    return "id" if argv == DRIVERS.get("c99") else ""


def large_batch(kilobytes):
    return [revoke("s" * 1000, "a" * 1000, "r" * 940)] * (kilobytes // 3)


def test_a_large_write_is_sent_once_though_its_upload_outlasts_an_attempts_timeout(argv):
    slow, other = StandIn(bytes_per_second=80_000), StandIn()
    with serving(slow, other) as urls, driving(argv, "fake") as sdk:
        assert sdk.write(urls, "token", "id", *large_batch(390))[0] == "in_force"
    assert (slow.writes, other.writes) == (1, 0)


def test_a_large_write_leaves_a_silent_node_though_its_upload_could_take_all_its_time(argv):
    silent, other = StandIn(bytes_per_second=1, probe_seconds=FOREVER), StandIn()
    with serving(silent, other) as urls, driving(argv, "fake") as sdk:
        assert sdk.write(urls, "token", "id", *large_batch(2100))[0] == "in_force"
    assert other.writes == 1
