# Pooling the tests

**Decision.** `cargo xtask test` runs every download, build and test as a job of one schedule. A job starts when its own inputs are ready.
Tests share a pool of cores by weight, and builds keep to the other cores. The seeds are committed, and `cargo xtask soak` draws new ones.

**Status: stands.**

## The problem

A run on a fresh clone took 1,975 s on 32 quiet cores, and 2,687 s on 24. It had 7 phases in a row, and no test began before everything was built.
Cargo ran one test program at a time, and each cluster was given 4 cores. Measured one by one, the 374 cluster tests used 654 s of CPU in 2,344 s, or 0.28 cores.
`verify` uses 1.1 cores, and had the machine to itself for the last 7 minutes.

`verify`, the oracle, the property tests and 5 other tests drew a new seed in each run, so an old bug could refuse an unrelated change.

## The options

Only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| What pools the tests? | `cargo-nextest` | It cannot share cores with `verify`, pytest and the builds, which need a schedule anyway. It is also one more tool to build. |
| | **One job for each Rust test** | Chosen. It takes 150 lines beside that schedule, and gives each test's CPU time. |
| Where do builds run? | Before all tests | The SDKs' release builds would hold everything up. They are the last to end, and keep few cores busy. |
| | Everywhere, at a low priority | It would use the tests' idle time, but a lease would then rest on the kernel's scheduler. |
| | **On cores that pass to the tests as builds end** | Chosen. |
| Where does a test run? | On cores of its own | A node sizes its threads by its cores, so on 1 core a test would meet fewer races. |
| | **Anywhere in the pool** | Chosen. The one test with 256 busy threads runs under `nice`. |
| Which debug builds stay? | Only that of `cargo test` | It would save a build, but `verify` and the SDKs would run on tokio's test clock. |
| | **That one and `cargo build`'s** | Chosen. The C library and the example now share them. |

## Each stage, before and after

Both runs were on a fresh clone and 32 cores, **on a machine that was shared with other builds, at a load of 50 to 170**. They also overlapped each other. So the wall times are upper bounds.
The clone of the second was in memory. The first took 2,769 s, and the second 1,387 s. All figures are seconds.

Before, a stage's build time was mostly a wait for cargo's lock, and an SDK's stage included its run with fixed leases. After, a stage of Rust tests lasts from its first test to its last, among those of other stages.

| stage | before: build | before: run | after: start | after: wall | after: CPU |
| --- | --- | --- | --- | --- | --- |
| build binaries |  |  | 0 | 437 | 1788 |
| build SDK packages |  |  | 7 | 876 | 1196 |
| build static binary |  |  | 1 | 460 | 1411 |
| build python |  |  | 883 | 56 | 103 |
| build java |  |  | 940 | 93 | 106 |
| build tests |  |  | 437 | 179 | 2201 |
| build openfga |  |  | 53 | 267 | 537 |
| build cargo-deny@0.22.3 |  |  | 0 | 145 | 110 |
| `verify-long` | 0 | 413 | 617 | 412 | 441 |
| `verify-fixed` | 172 | 416 | 617 | 412 | 425 |
| `verify-adaptive` | 172 | 240 | 617 | 240 | 235 |
| `verify-private` | 171 | 181 | 617 | 186 | 183 |
| `verify-private-fixed` | 171 | 181 | 624 | 183 | 181 |
| `verify-absences` | 171 | 54 | 624 | 53 | 54 |
| `console` | 516 | 216 | 624 | 257 | 119 |
| `packages-servers` | 798 | 46 | 890 | 46 | 8 |
| `packages-sdks` | 769 | 33 | 1035 | 27 | 24 |
| `deploy-pages` | 801 | 91 | 893 | 83 | 28 |
| `python` | 639 | 237 | 948 | 168 | 64 |
| `python-fixed` |  |  | 948 | 172 | 63 |
| `java` | 796 | 344 | 1035 | 326 | 130 |
| `java-fixed` |  |  | 1038 | 320 | 121 |
| `node` | 600 | 160 | 1047 | 90 | 32 |
| `node-fixed` |  |  | 1047 | 99 | 31 |
| `go` | 579 | 108 | 1057 | 55 | 12 |
| `go-fixed` |  |  | 1059 | 61 | 12 |
| `c` | 342 | 116 | 624 | 68 | 15 |
| `c-fixed` |  |  | 624 | 73 | 15 |
| `deploy` | 173 | 2 | 624 | 1 | 0 |
| `deploy-alerts` | 518 | 125 | 716 | 47 | 16 |
| `openapi` | 518 | 77 | 698 | 175 | 86 |
| `openfga` | 518 | 131 | 636 | 750 | 72 |
| `scim` | 518 | 19 | 693 | 15 | 8 |
| `nginx` | 351 | 11 | 626 | 10 | 1 |
| `envoy` | 351 | 9 | 626 | 5 | 1 |
| `integration` | 294 | 498 | 626 | 749 | 1510 |
| `fixed-leases` | 519 | 346 | 626 | 646 | 835 |
| `unit` | 249 | 101 | 874 | 499 | 168 |
| `fmt` | 2 | 0 | 1 | 3 | 2 |
| `tidy` | 1 | 0 | 0 | 7 | 0 |
| `clippy` | 690 | 0 | 624 | 176 | 399 |
| `docs` | 534 | 0 | 800 | 18 | 55 |
| `lint-python` |  |  | 104 | 0 | 0 |
| `lint-javascript` |  |  | 6 | 38 | 9 |
| `lint-shell` |  |  | 177 | 2 | 0 |
| `lint-c` |  |  | 0 | 0 | 0 |
| `features` | 30 | 0 | 0 | 31 | 0 |
| `deny` | 55 | 0 | 145 | 42 | 3 |

A later run with more tests, at a load of up to 175, took 1,793 s and 15,220 s of CPU, and left a clone of 9 GB where the old runner left 13 GB.
Its Rust tests had ended after 1,313 s. The rest was the wait for the SDKs' libraries, and their suites. All 6 stages of `verify` passed.

A run of `ba5b9ae3`, cloned on disk, took 1,180 s and about 20,300 s of CPU, with other builds beside its first half. 5 of its 44 stages failed: one house rule, and
[two tests of earlier behaviour](bugs/changed-tests/versions-and-time.md#after-the-first-full-run). No test began before 453 s.

`8d965878` ran twice on a fresh clone, with nothing beside it. The first run passed all 44 stages in 954 s, with about 15,700 s of CPU.
The second, on another machine, took 894 s and **failed** `verify-no-clock`: the spared server refused one check, 0.4 s after a node was wiped, which followed the healing of a cut between the servers and another node.
The same seed then passed 3 times in 3, so it is a race in the flat design's renewals, and its cause was not found.

## What failed, and wrong guesses

- **No schedule protects a test from other users of the machine.** At a load of 170, 4 stages of `verify` broke `Wait` or `Available`, and so did 1 under the old runner.
  The 2 worst passed with the same seeds, side by side on 6 cores without compilers. One test of `bench` ran past its 60 s in both runs at a load over 100. It takes 40 to 49 s otherwise.
- **We expected cluster tests to need their 4 cores.** All passed with 17 at a time on 18 busy cores. Those under load still weigh 2 or 3, for slack.
- **The pool first grew only as far as the running tests needed.** The first tests, which are the longest, were then kept to 8 cores for life. Tests now get every core that builds have given up.
- **Java's library was compiled anew by every command**, because its build script told cargo to watch a file that does not exist. The column of CPU time showed it.
- **A test with two clusters never ended on 4 cores or fewer**, since each cluster waited for the only turn.
- **The first soak failed.** A new seed showed that the oracle missed a renamed person. The product was right.

## What is left

The 5 SDK libraries each ask for other features, so each compiles the ledger and CEL again, one after another. That is the longest chain of builds.

## A run of 39 minutes

`79a578e2` took about 2,340 s in CI, and failed three tests. Builds took the first 480 s, `verify` the next 900, and the Rust tests the last 830.

| what we found | what changed | the gain, estimated from that run's table |
| --- | --- | --- |
| While a stage of `verify` waited for its 7 cores, up to 6 stood idle, since no light test might pass it. | Lighter tests fill the cores that a pool of such stages would leave over, and no more. So none can delay a heavy one. | 90 s |
| The simulation ran 4,840 seeds to try 3,000. Its comparison of processes with threads took 920 twice, only because the command printed no counts for a batch that proved too little. | The command prints them first. The comparison takes 25 seeds, and the 3,000 go through the command. | 70 s |
| Four stages of `verify` weighed more than twice what they use. | They weigh 6, or 4. | 50 s |
| The benchmark's overload did not hang. It applies 5 million changes, under `nice`, and it ran beside the simulation and the fuzzer. | It weighs 24 and not 8, and runs after all other long tests. | -55 s |
| [`verify-large` is held to deadlines for one core's work](bugs/slow_plans_delay_small_writes.md), which busy neighbours slow by 1.7 times. | It weighs 20, and runs last. | -35 s |
| No stage had witnesses. | `verify-witnesses` | -15 s |

That comes to about 37 minutes, so **the aim of 35 is probably missed**. A profile of the simulation is flat, with no function of ours over 2.2%. The largest gain that is left is to run more cluster tests at once, since they use about a third of a core each. We did not try it, because a failure would be rare, and there was no time to look for one.

On 6 crowded cores that overload took 28 to 45 s and 170 to 220 s of CPU time, and [cheaper receipts](cheaper-receipts.md) made no difference that we could measure. Optimized builds took 33 s before the new loop and 29 s at `79a578e2`, in one run each, so the new loop is not the cause. Its last 11 s or more are grants that take the one stage in turn, which no number of cores shortens. With the test's four other scenarios, we expect about 45 s of its 60, so **the margin is still thin**.

One run of `verify-upgrade`, on 6 cores that it shared with another run and with builds, failed: a request of 20,000 changes waited 3.30 s against 3.25. Its node's log gave 1.7 s of that to the receipt, and 1.1 s to the commit. It had passed in the three full runs before.

The test of an undo failed 15 times in 80, with 10 copies on 6 cores. It had left its archiver running, whose backup of the restored cluster could be the audit trail's last entry. The product was right.

The failures' messages now come after the table, since a long log is cut to its end.
