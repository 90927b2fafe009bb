"""What each SDK, and the decision log, adds to a check in Rust. `cargo xtask overhead` runs this.

The languages take turns at the same questions, so that a busy moment falls on all alike. Half of
the questions are allowed, and every run must allow exactly that half.
"""

import random
import shutil
import statistics
from contextlib import ExitStack

from cluster import ROOT, grant, running
from drivers import DRIVERS, JAVA, driving

QUESTIONS, ROUNDS, WARM_UPS, RUNS = 1000, 20, 10, 41
SHAPES = {
    "12 to 20 bytes of ASCII": ("staff/{:06}", "chart.read.all", "ward/{:06}/patients"),
    "mail addresses and UUIDs": ("firstname.{:06}@larkspur.example", "read", "chart/{:036}"),
    "not ASCII": ("看護師/{:06}", "閲覧", "Göteborg/{:06}"),
    "three names of 256 bytes": ("s{:0255}", "a" * 256, "r{:0255}"),
}
BASELINE = ROOT / "target/release/examples/baseline"
LOG = ROOT / "target/sdks/decision-log"
LOGGING = ["env", f"INFORCE_DECISION_LOG={LOG}", BASELINE]
PROGRAMS = {"rust": [BASELINE], "rust, log": LOGGING, **DRIVERS, "java": [*JAVA, "Driver"]}


def nanoseconds(driver, command, questions, rounds):
    words = (name for question in questions for name in question)
    allowed, elapsed = map(int, driver.ask(command, rounds, *words).split())
    assert allowed == rounds * len(questions) // 2, "wrong answers"
    return elapsed / (rounds * len(questions))


def measure(cluster, drivers, shape, command="time", count=QUESTIONS, rounds=ROUNDS):
    numbers = random.sample(range(10**6), count)
    questions = [[name.format(number) for name in shape] for number in numbers]
    cluster.write(*(grant(*question) for question in questions[::2]))
    # Denying a subject that nobody has heard of would be too easy.
    cluster.write(*(grant(s, action, f"{r}/other") for s, action, r in questions[1::2]))
    random.shuffle(questions)
    runs = [
        {name: nanoseconds(driver, command, questions, rounds) for name, driver in drivers.items()}
        for _ in range(WARM_UPS + RUNS)
    ]
    return runs[WARM_UPS:]


def report(runs):
    print(f"{'ns a check':12}{'median':>8}{'added':>8}{'added, worst tenth':>20}")
    for name in PROGRAMS:
        added = [run[name] - run["rust"] for run in runs]
        median, worst = (
            statistics.median(run[name] for run in runs),
            statistics.quantiles(added, n=10),
        )
        print(f"{name:12}{median:8.0f}{statistics.median(added):8.0f}{worst[-1]:20.0f}")


def run(clock, shapes, how="", **size):
    with running(flags=["--clock", clock]) as cluster, ExitStack() as stack:
        drivers = {
            name: stack.enter_context(driving(argv, cluster.cache))
            for name, argv in PROGRAMS.items()
        }
        for title in shapes:
            print(f"\n{title}, with --clock {clock}{how}")
            report(measure(cluster, drivers, SHAPES[title], **size))


def main():
    run("steady", SHAPES)
    run("none", list(SHAPES)[:1], count=200, rounds=1)
    run("none", list(SHAPES)[:1], " and 10 to a request", command="requests", count=10)
    shutil.rmtree(LOG)


if __name__ == "__main__":
    main()
