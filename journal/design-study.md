# The design study

**Decision.** The risky parts of the design were tried before they were built, in small models and throwaway programs. The journal calls all those
trials *the design study*. They chose quorum read leases, the repair of disks, openraft, and the storage of tuples in the index of grants.

**Status: stands.** Some of its advice was wrong, and [the last section](#what-it-got-wrong) lists that.

**No figure on this page was measured with this code.** The study's programs and their output are not in this repository, so nobody can repeat a
figure from here. Most ran on shared virtual machines. Read them as orders of magnitude, and see [docs/performance.md](../docs/performance.md) for the
product's own.

| part | when | asked |
| --- | --- | --- |
| [Other systems](#other-systems) | before the first commit | Does an existing system already do the job? |
| [The bare work](#the-bare-work) | before the first commit | Can the hardware meet the targets at all? |
| [The lease rules](#the-lease-rules) | before the first commit | Can a check ever be stale? |
| [Bad disks](#bad-disks) | before the first commit, and again for D5 to D7 | Can a disk that comes back empty or old lose a revocation? |
| [The log's engine](#the-logs-engine) | before the first commit | Which Raft, and which files? |
| [Bindings and identity providers](#bindings-and-identity-providers) | before the first commit | What does a call from another language cost, and what do providers send? |
| [Short leases](#short-leases) | later, as a throwaway patch on an early version | Can a lease be much shorter than 500 ms? |
| [Relations](#relations) | later, as a throwaway evaluator on an early index | Can OpenFGA's models run in shared memory? |

## Other systems

Two instances each of OpenFGA 1.18.1, SpiceDB 1.56.0 and Casbin 3.10.0 (with a Redis watcher) held 1 million grants in one PostgreSQL, on loopback. The
driver revoked a grant through one instance, and then polled the other. An answer was *stale* if it allowed a check that began after the revocation had
been acknowledged. Times are the median of 3 runs.

| system | revocations seen stale, of 300 | for how long, at most | check p99 | one change, p50 | 20,000 revocations, 8 requests at a time |
| --- | --- | --- | --- | --- | --- |
| OpenFGA, cache off (the default) | 0 | | 1.35 ms | 1.20 ms | 0.33 s |
| OpenFGA, cache on | 300 | 9.9 s | 1.54 ms | | |
| SpiceDB, `minimize_latency` (the default) | 300 | 5.3 s | 3.89 ms | 1.89 ms | 2.6 s |
| SpiceDB, with the revocation's token | 0 | | 2.34 ms | | |
| SpiceDB, `fully_consistent` | 2 | the first check only | 2.93 ms | | |
| Casbin, healthy | 25 | 0.3 ms | 1.4 µs for an exact lookup, 63 µs through roles | 0.96 ms | 2.9 s |
| Casbin, after a disconnection of 1 s | 300 | still stale after 30 s | | | |

So a system was either local or fresh, and none was both. The comparison has limits. These writes waited for one disk and no cache, while ours wait for a
majority and a fleet. Latency also varied twofold between runs, so SpiceDB's modes cannot be ranked by it.

## The bare work

Programs that did nothing but the unavoidable work ran 3 times each, on 4 cores unless the row says otherwise.

| work | result |
| --- | --- |
| 60 million grants, with names of about 20 bytes, as sorted runs | 439 MB, or 3.5 GB on a server whose 8 workers each have a copy |
| one check on those, with a reading of the clock | 0.57 to 1.0 µs |
| 200 bytes to 1,200 sockets on loopback, and a reply from each | p50 7 to 8 ms; 22 µs a socket on one thread |
| the same to 1,200 processes on 32 cores, beside 9,600 more that used 2 cores in all | p50 5.3 to 6.3 ms |
| the same to 9,600 sockets | p50 57 to 67 ms |
| 120 kB to each of 1,200 | 16 to 18 ms on loopback, and 605 ms over 2 Gbit/s (1 run) |

That argued for [one cache on each server](shared-or-private.md), and for [few bytes in a burst](bursts.md). A simulation, in which one cache fell silent
each second, showed that the lease's length sets the administrator's wait: its p99 was 1,822 ms with leases of 2 s, 440 ms with 500 ms, and 211 ms with
250 ms. [Leases from a majority](majority-leases.md) has the table.

## The lease rules

A model checker searched every state of a small model: 3 nodes, one cache, up to 3 positions, restarts, and messages that are lost, late, repeated or
reordered. The largest case had 355 million states. A second model had 5 nodes and changes of roster. The final rules gave no stale answer in either.

Each rule was then broken on purpose, and each break gave a counterexample. So did 12 cases that the first wording of the rules had allowed, such as a late
reply that raises a deadline after its cache has left. The wording was tightened, and became [the rules](../docs/rules.md).

The model left out clock drift, restored backups, lost disks, and whether a healthy cache refuses needlessly. [The simulation](simulation.md) runs the real
code, and covers those.

## Bad disks

On real openraft, one holder of the last writes was stopped and the other was wiped. The wiped node elected the third, and 1,000 acknowledged writes vanished
with no error. A toy Raft then ran random histories of 250 events, with elections, partitions, crashes and disks that came back empty or old.

| rule | runs that lost a commit |
| --- | --- |
| plain Raft | 407,543 of 3 million |
| a starting node waits for the leader's read index | 144 of 3 million |
| it asks every other node once (the first draft) | 7 of 30 million |
| **it asks twice (D1 and D2)** | 0 of 111 million |
| **that, with D5 to D7 for an absent node** | 0 of 24 million |

A smaller model of D6 and D7 was searched in full, with 142 million states, and 19 deliberate weakenings of D5 to D7 all failed. The rarest flaws showed once
in millions of runs, so a clean run is evidence and not proof. [Disk repair](disk-repair.md) and [starting without an operator](unattended-recovery.md) have
the rules, and the figures of the options that lost.

## The log's engine

Three processes on loopback took writes of 100 bytes, in 3 runs of 10 s. Power loss and network delay were not tried.

| | openraft 0.10.2 | etcd 3.7.1 |
| --- | --- | --- |
| p99 at 500 writes a second | 1.5 to 2.2 ms | 1.4 to 2.5 ms |
| p99 at 5,000 a second | 2.0 to 5.3 ms | 4.8 to 5.2 ms |
| no leader after a kill | 470 to 595 ms, or 259 to 294 when tuned | 1,040 to 1,622 ms, or 155 to 255 when tuned |
| a follower with an empty disk | catches up | panics |

Four stores for the log had one bit flipped in each byte of a record. raft-log silently cut off its log after 2 of 132 flips, and raft-engine after 26 of 134.
The study also found two traps. A backlog of 90 MB never got past openraft's deadlines, and raft-log grouped no syncs unless it was told to wait, for which
100 µs was best. [The log's engine](log-engine.md) has the decision.

## Bindings and identity providers

A nearly empty Rust function was called with 3 short strings.

| language | the quickest way, ns | a way that was ruled out, ns |
| --- | --- | --- |
| Python | PyO3: 50 to 85 | ctypes: 770 to 840 |
| Node | napi-rs, with buffers on the stack: 185 to 195 | its own `String`: 355 to 410 |
| Go | cgo: 40 to 45 | |
| Java | raw JNI: 120 to 130 | the `jni` crate's strings: 870 to 1,450 |

[Bindings](bindings.md) has what the real ones cost. What Okta and Entra send, which [SCIM](scim-on-the-model.md) relies on, was read from their documents.
Neither provider was run.

## Short leases

With a fixed lease of 100 ms, 1,200 agents on 17 machines refused 20% of checks with no fault, and 29% while a server failed every second (1 run each). The
limit was probably the number of packets. A prototype then carried renewals on the feed, with leases of at least 100 ms. On one machine of 32 cores, in 3
alternating runs, the wait's p99 with such failures fell from 398 to 413 ms to 113 to 118. No check was refused, and it used about 2.5 cores fewer.
[Short leases](short-leases.md) is the design that came of it.

## Relations

Grants alone could express 437 of the 1,579 assertions in OpenFGA's tests and sample stores. Of the sample stores' 363 assertions, 167 needed a condition.
An evaluator of about 300 lines was timed on 60 million made-up tuples, on one core.

| layout | result |
| --- | --- |
| tuples only at their objects, walking down | p50 34 µs in the hospital's model, and 227 µs on a document with 5,000 groups |
| every tuple at both ends | 793 MB instead of 582, and 47 ms instead of 14 to apply 20,000 deletions |
| **a home that depends on the kind of user** | p50 4.8 µs in the hospital's model; 1.35 µs for direct tuples, against 1.32 for grants |

A comparison of two times took 0.57 µs in the library `cel`, and 0.14 µs in `cel-core`. [Relations](relations.md) and [conditions](conditions.md) have the
decisions.

## What it got wrong

| the study | what building showed |
| --- | --- |
| allowed 2 cores for 2 million checks a second | [The first run](benchmark-harness.md#what-a-worker-costs) would have used 14. Waking a worker costs far more than a check. |
| measured 22 µs for each socket of a fan-out | [A range cost about 90 µs](pacing.md#the-problem) with 450 agents, since each process wakes with cold CPU caches. |
| let a starting node wait for every other, when there is no leader | A power cut from which 4 of 5 nodes returned [needed an operator](unattended-recovery.md#the-problem). Its later rules D5 to D7 mended that. |
| modelled only the safety rules | The simulation found [five ways to be stuck or slow](simulation.md#what-it-found), all in the policy that the model left out. |
| advised raft-log's strict mode, and a wait of 100 µs | [Neither is needed](log-engine.md#the-decisions). |
| chose JNI's `GetStringUTFRegion`, with a warning about its encoding | [It would deny](bindings.md#every-host-wants-to-mend-a-name) anybody with an emoji in their name, so Java hands over UTF-16. |
| had each cache work out its own lease's length | The length could feed on itself. [The feeder now sets it](one-control-loop.md). |
| found direct tuples 2% slower than grants | [They were 20% slower or more](relations.md#how-fast-it-is). The study had left out finding the store and the model. |
| spared, at an offboarding, the tuples that can *only* deny | One tuple can both grant and deny. It took [tombstones](tombstones.md) to get that right. |
| left a cycle of tuples undecided | That denied everybody under `but not`, though nobody was blocked. [A cycle now adds nobody](linear-checks.md#cycles). |
| proposed new kinds of storage for models and for conditions | [Both](relations.md#where-a-plan-lives) [fit](conditions.md#where-a-tuples-context-lives) into the existing records. |
| guessed that OpenFGA's ListUsers would be the hardest part | [It passed](openfga.md#lists) the assertions about wildcards at the first run. |
