# Runs of the fault tests

Every recorded run of the fault tests, failures included. [docs/testing.md](../../docs/testing.md) describes the tests, and
[docs/guarantees.md](../../docs/guarantees.md) numbers the promises.
What this page says of stale answers and lost changes holds for its own runs only. Other faults [later gave both](../bugs/README.md).

## On one machine

All on one shared machine of 32 cores, with 500 ms leases. **No run gave a stale or wrong answer, or lost
an acknowledged change.** Not every run passed.

| commit | nodes, caches, time | answers judged | refused | checks owed an answer | writes | faults | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c88d0a0 | 3, shared, 4 min | 4,959,200 | 1,314,774 | 2,453,055 | 44,682 | 257 | passed |
| c88d0a0 | 5, shared, 4 min | 4,961,940 | 1,224,985 | 2,513,370 | 44,635 | 253 | passed |
| c88d0a0 | 3, private, 4 min | 5,048,592 | 887,912 | 2,636,072 | 44,271 | 153 | passed |
| c88d0a0 | 5, private, 4 min | 4,969,979 | 1,073,373 | 2,537,808 | 45,562 | 148 | **failed** `Wait` |
| c485093 | the same, same seed | 4,913,169 | 983,407 | 2,501,416 | 44,381 | 149 | passed |
| b5d94cf | 3, shared, 30 min | 34,542,438 | 9,679,468 | 18,184,822 | 318,986 | 1,930 | **failed** `Trail` |
| c88d0a0 | the same, same seed | 35,552,115 | 9,549,764 | 18,457,301 | 321,303 | 1,928 | passed |
| 45b3789 | 5, shared, 4 min | 4,911,627 | 1,231,590 | 2,635,652 | 44,648 | 241 | passed |
| 0b75a80 | 3, shared, 4 min | 5,038,672 | 1,285,267 | 3,007,788 | 45,337 | 229 | passed |
| 0b75a80 | 5, private, 200 s | 4,546,236 | 939,388 | 2,850,024 | 40,208 | 113 | passed |
| 48db908 | 5, 9 agents, 4 min | 5,004,591 | 1,215,970 | 278,533 | 45,734 | 240 | **failed** `Wait` |
| 48db908 | the same, same seed | 5,661,093 | 1,234,766 | 3,034,945 | 44,738 | 244 | passed |
| bc52991 | 3, shared, 4 min | 4,768,651 | 1,461,906 | 2,054,603 | 45,138 | 235 | passed |
| bc52991 | 5, shared, 4 min | 4,791,624 | 1,536,708 | 2,429,639 | 45,454 | 239 | passed |
| fb7305b | 5, 9 agents, 4 min, seed 1355379880 | 5,315,493 | 1,274,979 | 2,762,814 | 45,110 | 248 | passed |
| fb7305b | 3, shared, 4 min | 4,755,670 | 1,335,946 | 2,539,694 | 45,274 | 236 | passed |
| 043294a | 3, shared, 30 min | 34,111,876 | 11,763,541 | 16,998,365 | 326,588 | 1,770 | passed |
| 67e3452 | 3, 1,200 agents with 9,600 workers, 2 min | 237,039,976 | 23,227,661 | 174,476,161 | 59,184 | 117 | passed |

In these runs no check that was owed an answer was refused, and only seed 1355379880, in its failed run, had refusals that needed a stall as their excuse: 203.

- **The `Wait` failure** (seed 104). Just after all nodes had restarted, one cache took 1.5 s to catch up and
  was renewed meanwhile, so 49 attempts waited up to 976 ms. That is within the 2 s that a slow cache may cost,
  but the rule allows one lease unless a server was made slow on purpose. c485093 fixes it, with a test. It had shown in about
  two runs in 25, so one pass says little; three minutes of nothing but killing every node passed as well.
- **The second `Wait` failure** (seed 1355379880) was the harness's. Seven attempts waited 769 to 852 ms while compilers and two other runs shared its cores.
  The administrator, short of processor time, [held up its own connection to a node](../judging-from-outside.md#a-wait-that-was-the-administrators-own) while it parsed an export.
  It now parses on another thread, and the rule is unchanged. In that run every write took about 280 ms, and few checks were owed an answer.
- With 24 busy loops on their six cores, five runs of five failed `Wait`, one of them after that fix, and two `Available` too. Writes took up to 2.2 s in the one that we looked into, mostly waiting to come into force.
  Bystanders mostly sleep, so they are let in ahead of a thread that has work to do, and **see only part of such starvation**.
- **The `Trail` failure** lost five audit volumes on every node. A four-minute run (seed 1458947616) had
  lost one too, because damage was noticed only when a volume was read; c88d0a0 fixes that.
- The large run was `--servers 1200 --workers 8 --checks 2000000 --round 32 --writes 500`. So each worker made
  32 checks at a time rather than 8, and only eight servers' links could be cut. Of the 64,537 writes that fell due, all but one were sent.
- Earlier runs broke `Available` and `Wait`; [the journal](bugs-found.md) has those bugs. One of them (seed
  1796737321) was fixed as late as f9a45a2. On a machine with a load of over 800, a run with 300 servers and a first
  30-minute run beside it both failed `Progress`: the nodes got no processor time, and recovered when the load ended.
- One run of the test command (seed 3065600070) failed `Evidence`: there was no checkpoint to wipe. An agent discards its own when
  it reloads, and [the harness raced with that](../judging-from-outside.md#a-fault-that-did-not-fire). It now tries again after the
  server has recovered, but only if the agent logged a reload. A checkpoint that goes for no reason still fails the run.
- The rows for 45b3789 and 0b75a80 are the last of 17 runs, with new seeds, made since the crash loop and the slow flap were added. All 17 passed.
- One run of 50 s under `strace`, at a load of 290 (seed 1), failed `Wait` and `Available`. The refusals came while starting a process
  took 0.4 s, so we suspect the tracer, which the bystanders cannot see. That is not proven.
- No run was long enough to test the whole hour of promise 7. No agent shared a snapshot in the runs before 48db908.

**A second recorder and checker** were written from the README and these pages alone, and drove only the public commands and HTTP. They are not in this repository. They listed 90 claims and tested 70,
with all 19 above under faults, and caught all 26 breaches that were planted in their records. At 043294a, four runs on 3 and 5 nodes passed: 10,870,335 answers, 264,001 acknowledged writes and 321 faults.
Servers that paused or crashed for 0.2, 0.3 or 0.6 s every 3 s stopped holding writes up (for 150 ms or more) after the eighth, fifth or third time. They answered within 4.4 s of the last, and refused nothing when a minority of nodes then failed.
In 32 waves of six emptied agents that shared 1.5 million grants, every unharmed one answered within 4.1 s.
At 4cf1a56, all 68 edge cases passed (one as relaxed below), and three runs of four, one of which grew from 40,000 subjects by 100,000 more, eight to a write; the four had 9,279,771 answers, 220,165 acknowledged writes and 434 faults.
The other **failed** (seed 93005, 5 nodes) and was not repeated: one attempt, sent as the leader was killed and answered 412, applied nothing but left two `rejected` entries in the audit trail, where [the page on the trail](../../docs/audit.md) said one for each attempt.
A node resends a request whose leader was lost, on purpose, so **we corrected that claim, not the system**.
**No run gave a stale or wrong answer**, but not every run passed:

- A fifth run at 043294a **failed** (seed 91105): a server that was down for 50 ms every second was never fenced out, and cost writes up to 82 ms each time. This page then said that a server is fenced out after its third crash.
  **We changed the claim and the test, not the system**: a crash counts by how long it holds writes up, since fencing that server would refuse far more than it saves.
- Two runs of waves **failed** for lack of evidence: three waves had no server in the middle to harm. With such waves sent to one node, both passed.
- One of 68 edge cases **failed** by expecting more than is promised: a request for an audit volume with one character altered can still get that volume, intact.
- Before 7925cac, three runs **failed** promise 16, and one of them 17 too. Two did so at the moment when a benchmark took their cores for up to 0.66 s.
  The other was on an overloaded machine, behind a proxy that lagged; that it was the cause is not proven. At 7925cac two runs passed, with 3,692,979 answers.

### With adaptive leases

`verify --servers 4 --checks 8000 --writes 100`, with no `--lease`, on debug builds. The machine's load average was 90 to 180 on 32 cores, so stalls
excused most of each run from `Available`: **these runs are weak evidence for promise 16**. All passed.

| commit | nodes, caches, time | seed | answers judged | checks owed an answer | refusals excused by a stall | writes | faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before e6eb03c | 3, shared, 220 s | 3705300869 | 1,414,684 | 63,286 | 0 | 21,131 | 214 |
| before e6eb03c | 5, private, 220 s | 2609209425 | 1,490,303 | 195,912 | 0 | 20,378 | 123 |
| before e6eb03c | 5, shared, 220 s | 3720811814 | 1,404,344 | 23,541 | 0 | 20,938 | 218 |
| before e6eb03c | 3, private, 220 s | 2513637879 | 1,511,125 | 21,728 | 1,504 | 20,779 | 113 |
| e6eb03c | 3, shared, 220 s | 1095503750 | 1,330,677 | 1,202 | 0 | 20,751 | 232 |
| e6eb03c | 5, private, 220 s | 1093382001 | 1,479,976 | 1,216 | 9,000 | 21,327 | 113 |
| e6eb03c | 3, 40 shared, 220 s | 318009606 | 1,974,477 | 10,622 | 0 | 20,944 | 216 |
| e6eb03c | 5, private, 100 s, `--only "deafen nodes"` | 2011551464 | 979,918 | 263,328 | 0 | 10,580 | 22 |
| e6eb03c | 5, private, 100 s, `--only nodes` | 334071532 | 849,884 | 136,600 | 0 | 10,123 | 69 |
| e6eb03c | 3, shared, 100 s, `--only leader` | 582677367 | 979,253 | 211,028 | 0 | 10,160 | 21 |

- The 9,000 were one outage of 2.6 s on all 3 healthy servers, which began while a node was deaf. Single cores lost up to 0.9 s in those 3 s, and the leader
  lost its office twice, so we suspect the proxies that carry every link. That is not proven. The run with only that fault did not bring the outage back. The 1,504 were not examined.
- A build in which the feeder gave its own answer in every node's name broke `Refuse` 10,543 times and `Fresh` 24,927 times, with 3 faults that cut a server's only feeder from the nodes.

**At full size, `verify` failed at cb79c29**, because [a refusal had become expensive](#why-verify-failed-at-full-size). These are 2 runs of a release build of cb79c29, on an otherwise idle machine of 32 cores:
`verify --servers 1200 --workers 8 --checks 2000000 --round 32 --writes 500 --duration 120s`, seed 43375345. No answer was stale or wrong, and no acknowledged change was lost.

| leases | answers judged | refused | writes sent, of those due | faults | broken |
| --- | --- | --- | --- | --- | --- |
| the default | 212 million | 119 million | 48% | 24 | `Wait` 2,030 times, `Progress` 3,665 times, `Evidence` |
| `--lease 500ms` | 263 million | 138 million | 23% | 3 | `Wait` 48,916 times, `Progress` 1,202 times, `Evidence` |

The load average passed 8,000 in both: nearly every worker was always runnable, and starved the nodes. In the first run, nodes took 15 s to start again, and then kept losing their leader.

All 83 mutants were caught at f05bab9.

At d33be3b7, 139 of the 173 mutants were run, and all of those were caught. Each took 20 to 60 s on a crowded machine, and one of the log's cluster tests about 2 minutes.
The 34 that were not run need a new build of the node: the oracle's 17, the 4 of `verify`, the 12 of the real clusters, and `restart-forgets-the-accounts`.

On c3176e68, 30 of those 34 were run, and 29 were caught. **`a-held-cache-answers` survived**: no server is given a held state any more, so its cluster test cannot reach the cache's own rule. A new test of the protocol catches it.
9 new mutants were caught too, as was `node-of-another-cluster-is-ignored`, which had replaced another. The 4 of `verify` were run a few commits later, and all were caught.

At f4f455ac, the edits of `new-cluster-waits-for-no-cache`, `silent-node-is-not-probed` and the reworded `node-of-another-cluster-is-ignored` were each made in a working tree, without `cargo xtask mutants`. Their listed tests caught all 3.

### Why `verify` failed at full size

We first blamed the checks under models, which `verify` had gained since its last pass, for no longer fitting one machine. **That guess was wrong.**
[The review of a6aca4c](../review-of-a6aca4c.md) found the cause. A refused check that had no time left to wait still slept once, since the kernel puts a thread to sleep
even for a timeout of zero. That took a refusal from 0.6 µs to 30 µs. When a fault makes the whole fleet refuse, 9,600 workers then starve the nodes
that would end the outage. Such a check now returns at once, and a test counts its sleeps.

The same change made the harness cheaper: a worker spells a ward's names once for each round, and not once for each check. These runs are the review's:

| change | servers | runs | verdict |
| --- | --- | --- | --- |
| the library's and the harness's | 825 | 3 | all passed |
| the same | 1,200, on seed 43375345 | 1 | passed |
| the library's alone | not recorded | 2 | 1 passed. **1 failed `Wait` by 220 ms, in a stall that is not explained** |

We then made the documented run ourselves, on the seed that had failed, with a release build of 79d9c92 on 32 cores. **It passed**, with 82 faults, 284 million answers
and 66,611 acknowledged writes. Of its 100 million refusals, 16,403 were on healthy servers and were excused by a stall of the machine.
A compiler ran beside its first 33 s, and a third of the writes were sent over 100 ms late.

**A second run failed `Wait`**, with a release build of bd3fc7e, the same seed and an idle machine. It broke no other rule, with 109 faults and 345 million answers.
The rule was broken 175 times. The 8 attempts that the report shows all waited between 39.2 and 40.1 s, for up to 820 ms, where 250 ms and a lease of 204 ms are allowed.
That was 6 s after every node had been killed, and 3 s after a server was killed as it shared a snapshot. We have not found the cause, and do not know whether it is the review's stall.
So at full size, `verify` passed 1 of our 2 runs of that policy.

The records later showed that the writes had waited for caches which were reconnecting after the outage. One node had given nearly all of them a lease of 1.5 s, through the 16-fold rescue, before they had a majority.
That they also lacked a feed is inferred. [One control loop](../one-control-loop.md) removed that rescue. **At `2444e9e1` the same command passed, in its only run**, on an otherwise idle machine:
339 million answers, 111 faults, and 41,759 waits held against the bound. That checker also fails a healthy server that keeps a check waiting for over 300 ms.

The simulation ran 963,700 seeds of the first million at `870c533d` before its time was up, and none failed.

### At full size, after the fixes

The same command and seed ran once on a release build of c3176e68, on 32 cores that ran nothing else heavy. **It failed `Wait`, with 1 write of the 42,390 that were timed.** It broke no other rule, with 352 million answers, 71,913 acknowledged writes and 115 faults.
That write took 1.92 s, where 1.75 s were allowed. The cause is not that of the earlier failure, since no node had been down: [the leader paced the write](../bugs/paced_write_waits_twice.md), which is an open bug. The run was not repeated.

### Overloaded runs of `verify`

In one full test run of d047c3e9, three of the six stages of `verify` failed. Other fault tests and a compiler shared their 24 cores, at a load of 65 to 94, and all three clusters broke a rule in the same minute.
None gave a stale or wrong answer, or lost a change. To tell overload from a bug, each was then run once more, with the same build and seed, on 8 quiet cores.

| stage | seed | overloaded | on quiet cores |
| --- | --- | --- | --- |
| `verify-long` | 3033715929 | **`Wait` 76 times** | passed |
| `verify-private-fixed` | 3086731304 | **`Wait` 857 times, `Available` 46,554 times** | passed |
| `verify-absences` | 1399766420 | **`Wait` 25 times, `Available` 5 times** | passed |

### The simulation, after the fixes

| protocol | seeds | result |
| --- | --- | --- |
| 1607db24 | 26 batches of 20,000, each of which ends at its first failure | **12 failed**, through [a slow start that passed for distance](../bugs/slow_start_passes_for_distance.md) and [a restore to learners](../bugs/restore_to_learners_is_ignored.md). None gave a stale answer. |
| f4f455ac | 0 to 389,999 | All passed. |
| b8aedee9, the last change to the protocol | 0 to 189,999 | All passed. **A whole million has not been run on it.** |

### By a second, independent checker

Somebody who wrote none of the product recorded its clients with a driver and a checker of their own, which are not in this repository. Each run had a cluster of 5 and one of 3, with 4 agents, release builds and default
flags. They met 25 faults in about 200 s: kills, pauses, one-way cuts, old, empty and damaged disks, every process killed with a node missing, a revoked server, and a restore with replay. Nothing dropped unsynced writes.
The clients used the Python SDK, neighbours, HTTP, AuthZEN, OpenFGA's API and SCIM, on grants and on a bound store with blocks, intersections, conditions and changing models.
Doctored records broke each of 26 rules. **No run gave a stale or wrong answer, or lost an acknowledged change. Only 1 of the 4 passed.**

| build | load on 32 cores | calls judged | writes | verdict |
| --- | --- | --- | --- | --- |
| d7f14a6 | 29 to 80 | 1.6 million | 75,000 | **failed** promise 18: nodes [replayed their logs](../starting.md#a-mixed-log) for up to 5.8 s |
| with the first of the 2 fixes for that | 57 to 89 | 1.6 million | 71,000 | **failed** the same way: up to 6.1 s, and checks refused for 9 s |
| with both | 65 to 87 | 1.6 million | 72,000 | passed. 4 of 5 nodes answered 5.7 s after a power cut, having loaded for up to 2.2 s |
| dee203b | 82 to 133 | 1.0 million | 49,000 | **failed** promises 16 and 18, and the archive reported [a false gap](bugs-found.md#by-a-second-independent-checker) |

- **The last run's refusals.** The leader's minority was cut off with 1 server, about 2.5 s after another minority had returned, and 1 s after a burst of 20,000 changes. Then 2 of the other 3 servers were suppressed for 2.1 s,
  and in the cluster of 3, 1 for 0.4 s. The server on the island refused as suppressed 6.9 s after its return, just as a deaf leader heard again. We first blamed the burst, wrongly.
  A build that logged each charge showed that **a node that had been cut off blamed the caches for what it had missed**. Links come back one by one, and each gap between two reports counted as lateness.
  That is harmless until other nodes fail and this one is needed. Such a node [now blames nobody for 3 s](../fencing.md#a-server-that-fails-again-and-again).
  The same log showed one outage of a server charged twice, if a request from before it arrived first. That kept the server out until 4.8 s after its return.

  | 9 rounds of those faults, debug build, load 29 to 74 | a node suppressed a healthy server | or the one from the island | checks refused as suppressed |
  | --- | --- | --- | --- |
  | before | 26 times | 8 | 52 |
  | with the first fix | 0 | 9 | 0 |
  | with both | 0 | 0 | 0 |

  The failed run logged no charges, so that it had these causes is an inference. A deaf leader that still hears half of the servers can charge the rest for a silence: it did 2 times in the last 9 rounds, and suppressed nobody.
- **A whole run with both fixes still failed promise 16**, on a debug build of 2904b6c at a load of 70 to 126. Nobody refused as suppressed, and promise 18 held. But 21 of 1.1 million calls were refused with `no_majority`,
  all by handles with no grace period. The short runs had such refusals too: 25 in 9 rounds before the fixes, and 12 after. The checker also missed 1 write, acknowledged 6 ms before the archiver was killed, 1 s before every disk was lost.
- A release build of 56d5c6f, from before those fixes, also **failed** promises 16 and 18, at a load of 35 to 131: 37 refusals as suppressed, and 9 for `no_majority`, all by handles with no grace period.
- **The final code, cb79c29, passed every promise** in its 1 run: a release build, seed 1 as in run 4, a load of 12 to 31, 1.9 million answers and 87,000 acknowledged writes, and no refusal on a healthy server.
  So the refusals without a grace period have been seen only at a load of over twice the cores. They are not mended.
- The checker was wrong 3 times. It left out promise 18's allowance for loading, and now allows what the nodes took but fails a load of over 4 s; without that, the third run fails too. It overlooked that a `join` changes
  a store whose binding is still being copied. And it took writes for lost that its own starved watch had not yet reached.

### By a third checker, after tombstones, budgets and large removals

Somebody who had read only the documents wrote another driver and checker, which are not in this repository. Each run had default flags, a release build, 4 agents and 24 faults, on one virtual machine
of 8 cores: kills, pauses, old and empty disks, a roster replacement, a restore, and floods by a stranger and a reader. The load raced large removals and mass expiries with later grants, in a bound store with blocks.
The checker caught 15 of 15 doctored records. **No run gave a stale or wrong answer, or lost an acknowledged change. Both runs with 5 nodes failed a rule about time.**

| build | nodes | answers | verdict |
| --- | --- | --- | --- |
| 6d5bb06 | 3 | 1.04 million | passed, once its reference model had gained the documented rule that no offboarding ends a lock-out |
| 6d5bb06 | 5 | 1.02 million | **failed**: after every process was killed, servers refused for 6.4 and 6.0 s |
| bd3fc7e | 3 | 1.06 million | passed |
| bd3fc7e | 5 | 1.07 million | **failed** the same way: 5.5 and 6.4 s |

In the first failed run the nodes spent 4.6 to 5.2 s loading a log that was full of large requests, with all 5 on one saturated machine. Promise 18 excludes loading, but puts it at 1 to 4 s,
for a far larger state. We have not compared it with a6aca4c. [The replay is now bounded by its work](../starting.md#bounding-the-replays-work), and that page has the later runs. These runs had no partitions, clock faults or conditions.

### The last check before 0.1

Somebody who had written none of the product listed the promises of the README and docs/, and held clients' records against them, with default flags and release builds.
**No run gave a stale or wrong answer, or lost an acknowledged change. Promise 15 failed on a crowded machine, and so did promises 5 and 16 in one set of runs.**

| list of faults | what it holds | the promises that it tests |
| --- | --- | --- |
| old | The third checker's 24 faults, with its load and limits unchanged, on 4 agents. | all 19 of [the guarantees](../../docs/guarantees.md), and those about receipts, SCIM, tombstones, breaking the glass and restores |
| new | On 6 agents: leaders and followers frozen for 50 ms of every 55, servers that pause seldom or flap, and long lapses. A person in 200,000 tuples and 100,000 groups is offboarded, and granted again at once. | the same rules, and also those about [suppression and slow nodes](../../docs/policy.md), the grace period of 1 s, and large removals |

The new rules caught 7 of 7 doctored records. The machine had 32 cores and was shared. Separate processes recorded its load, and how late a sleeping process woke. No stall was excused.

| build | faults | nodes | answers | load | latest wake-up | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 870c533d | old | 3 | 0.91 million | 100 to 187 | 377 ms | **failed**: an expiry was 1,537 ms after its time |
| 870c533d | old | 5 | 1.03 million | 100 to 187 | 377 ms | **failed**: two expiries, at 1,008 and 1,129 ms |
| 870c533d | 3 of the new, as a trial | 3 | 0.25 million | 165 to 186 | 145 ms | passed |
| 870c533d | new | 3 | 1.51 million | 77 to 142 | 244 ms | passed |
| 870c533d | new | 5 | 1.54 million | 77 to 142 | 244 ms | passed |
| 5584817b, with an early edit of the pacer | part of the old | 3 | 0.28 million | 50 to 154 | 262 ms | **failed**: a server with no fault was suppressed for 2.3 s, and an expiry took 1,011 ms |
| the same | the rest of the old | 5 | 0.51 million | 50 to 154 | 262 ms | **failed**: such a server was suppressed for 2.4 s, 8 writes waited 2.6 to 4.4 s, and two expiries took 1,125 and 3,003 ms |
| the same | the new, with large requests | 3 | 0.82 million | 50 to 154 | 262 ms | **failed**: 12 writes waited 2.4 to 2.7 s, and two expiries took 1,013 and 1,323 ms |
| the same | the new, without them | 5 | 0.73 million | 50 to 154 | 262 ms | **failed**: two repeated offboardings replied after 1.3 and 2.9 s |
| 5584817b, with the change that appends an expiry without waiting for the one before it (bc04aa9b) | the same four parts, two at a time | 3 and 5 | 2.99 million | 22 to 105 | 116 ms | passed |

- **An expiry waits behind large requests.** At 870c533d, each late one came just after a request of 120,000 grants. It takes no fault to show this. While two writers sent requests of 250,000 tuples,
  a check that began 1,067 ms after an expiry was still allowed, at a load of 98. On the second build that was 1,669 ms, at a load of 68. With no large request it was about 50 ms.
  On the third build it was 651 ms, at a load of 19, and the expiry entered the log within 51 ms. The third build's runs had a much lower load, so their passing does not show that the other failures are mended.
- **The second build's four runs shared the machine with each other**, and made much of that load themselves. Starvation probably explains the suppressions and the waits, **but that is not proven**.
  A further run of that build was stopped after 20 s, unjudged, because it would only have repeated a failed run.
- **A large offboarding's receipt can take longer than the 2 s for each million that the guarantees give.** For 300,000 facts the reply took 0.4 to 1.3 s. Offboarding the same person again, who by then had
  mostly tombstones, took up to 2.9 s. Other people's writes went on meanwhile.
- **At 870c533d the policy did what its page says.** A slow node had shed its caches within 1.0 s, and a slow leader had handed over within 2.8 s. No seldom pause led to suppression.
  A flapping server had no lease from its fourth fault on, and answered again within 4.3 s of its last. The first refusal came 0.99 to 1.00 s after a lapse.

These runs had no partitions, clock faults, corrupt disks, conditions or private caches, and used neither OpenFGA's API nor AuthZEN.

## On separate machines

Twenty virtual machines in two sites: five nodes, twelve servers with an agent, two with a private cache, and the administrator, who sent 500 requests
a second. The faults were made from outside, and [each was seen to fire](real-machines.md#faults). The rules about time were judged
afterwards, from when each fault was made, on clocks that agreed within 50 ms. No stall was excused, and no grant had an expiry.
**No run gave a stale or wrong answer, or lost an acknowledged change.**

| commit | faults | answers judged | checks owed an answer | writes | verdict |
| --- | --- | --- | --- | --- | --- |
| c1b6728 | power lost on two nodes, on either site, on all nodes, and on all nodes and servers; eleven partitions, five of them one-way | 20,721,439 | 17,302,336 | 165,138 | passed |
| c1b6728 | loss, delay and reordering; slow disks and full ones; wall clocks stepped by two days; sites 30 ms apart; a node replaced by an empty machine | 20,483,313 | 17,337,832 | 181,448 | **failed** `Wait` |
| 7925cac | most of both in one run, on 16 machines with ten servers whose agents `--share`; a node's disk was emptied rather than its machine replaced | 12,572,089 | 9,517,184 | 180,164 | passed |
| 043294a | the same but for full disks, on 14 machines with eight servers; nine partitions, four of them one-way | 8,074,629 | 6,447,456 | 161,995 | passed, once a start was recorded |

- **The `Wait` failure.** Five seconds after the sites were moved 30 ms apart, as a batch of 2,000 changes was sent, 43 attempts waited 750 to 875 ms. That is within
  the 2 s that a slow cache may cost, but the rule allows 750. Five further runs, and 14 more such steps, did not repeat it. [The kernel's congestion control is the likely cause](real-machines.md#faults), **but that is not proven**.
- **The last run first failed `Available`**, by 168 refusals, all within 0.22 s of its beginning, from a private cache that was still starting. Our list of faults had left out that start, which
  `inforce-lab verify` records by itself on one machine. The same records pass with it. In that list a fault on nodes lasts until 4 s after it was undone.
- While packets were being lost, the servers were not owed an answer. At 1%, one of the 14 refused 4,008 checks at c1b6728, and none at 7925cac or 043294a; at 20% between the sites, only those without a majority of nodes on their side refused.

## The simulation

**A million seeds passed at `bd3fc7e`**, with adaptive leases and with fixed ones: 57 billion steps, in 9 minutes on 80 cores. That took 4 attempts.
No seed gave a wrong answer. Each failure was a drill of the lease policy, which demands that a cache stops delaying writes, or answers again, in time.

| attempt | failed seeds | cause | what we did |
| --- | --- | --- | --- |
| 1 | 43857, 128804, 370639, 478561, 521205, 626844, 779807 and 952595. Each stopped its eighth of the run. They fail at `a6aca4c` too. | The simulation was wrong. A late `Follow` from a dead incarnation took over its successor's feed, which a real node's separate connections rule out. | be85372 mends the simulation, and [a second reader](changed-tests.md) checked it. We first blamed a node's judgement that it is cut off, wrongly. |
| 2 | 994072 | Short pauses were charged to the incarnation and silences to the server. A cache whose pauses came to pass for silences started afresh, and delayed a write once more. | cc6e4ed counts a silence among the pauses. The test is `short_and_long_pauses_add_up`. |
| 3 | 314154 | That fix also charged a cache that left to reload. Its successor then refused for 0.1 ms over the promised 5 s. | bd3fc7e charges only silences. The test is `a_reload_behind_a_lagging_feeder_does_not_keep_a_cache_out_past_five_seconds`. |
| 4 | none | | |

The first attempt also showed a weakness that remains. In a fleet of 2 whose healthy cache gets no grants from its feed, a crashing cache is suppressed late.

**An earlier million passed** at commit `043294a`, by [the one command above](../simulation.md#a-million-by-one-command), in 12 minutes on 20 cores. Earlier millions found [two bugs](bugs-found.md) that cost time, and none that gave a wrong answer.

| count | of | count | of |
| ---: | --- | ---: | --- |
| 16,590,565,511 | steps, each judged | 4,562,463 | partitions |
| 13,014,761 | simulated seconds | 17,920,625 | pauses, 8,948,137 of them inside a check |
| 182,305,819 | writes | 2,286,759 | node crashes, besides 2,293,216 power cuts |
| 825,849,123 | leases | 10,524,122 | starts from an old or empty disk |
| 240,702,438 | checks answered, 44,160,984 of them racing a change | 2,287,507 | cache crashes |
| 111,690,844 | checks refused, 30,684,017 of them by a stale cache | 2,274,268 | roster changes |
| 407,858,124 | states compared with the log's | 99,670 | restores |
| 100,551 | seeds with the real ledger and index | 160,180 | drills |
