# The review of a6aca4c

**Decision.** Commit `a6aca4c` had twice the code of `b708eb6`, and was then reviewed from outside. The worst defects lay where two
mechanisms meet. So we stopped adding features until release 0.1, and closed each class of defect with one mechanism, and with a test that can find the next
instance.

**Status: stands.**

**Every figure on this page is the review's, and was not measured with today's code.** Its scripts, its patches and their output are not in this repository.

The review had three parts: reading the code as a future maintainer would, attacking running clusters, and running the whole fleet on real machines.

## Reading the code

The review found the safety rules small and sound. Around them, alternatives had been added and few had been retired.

| finding | what came of it |
| --- | --- |
| All but about 10 of 262 cluster tests fixed the lease, while users got adaptive leases. With those, `roster replace` could stop the whole fleet. | [Testing the leases that ship](testing-default-leases.md), [direct links](direct-links.md) |
| Receipts had their own copy of the ledger's rules. Over 2,500 random models, 11 of 260 deletions that gave access were reported nowhere. | [Verdicts](verdicts.md) |
| Three editions of the rules, on 217 lines in 44 files, kept compatibility with builds that nobody ran. | [Versions](versions.md#withdrawing-the-first-upgrade) |
| The policy had 1,776 lines and 51 constants, against 1,443 lines of rules. Six mechanisms slowed a feed or a write, on the evidence of 1 or 2 runs each. | [One control loop](one-control-loop.md), [suppression in proportion](suppression.md) |
| `restore` with no flags gave revoked access back. | [The archive](archive.md#the-hold) |
| After a full build, the ledger's tests still took 3 minutes to build, and the cluster tests 8. | [One build](one-build.md) |
| `--lease` might be replaced by a minimum length. | [Keeping `--lease`](fixed-leases.md) |

## Attacking running clusters

Each of 41 defects was shown by a script, on real nodes and agents on loopback.

| class | defects | an example | what came of them |
| --- | --- | --- | --- |
| Somebody has access that they should not, or a tool says something false. | 21 | `suspend user:ana` succeeded, and Ana was still allowed. | [The oracle](oracle.md#the-defects-put-back), which lists all 21 |
| One caller uses up something that others need. | 13 | A stranger's unread replies took a node to 3 GB. | [Budgets](budgets.md), [what lasts](what-lasts.md), [large removals](large-removals.md), [linear checks](linear-checks.md), [conditions](conditions.md#failing-closed) |
| Ordinary operation goes wrong, or fails unnoticed. | 7 | `init` on emptied nodes turned every allow into a deny. | [Silent failures](silent-failures.md), [disk repair](disk-repair.md#when-every-disk-is-empty), [suppression](suppression.md) |

## The whole fleet on 306 machines

There were 5 nodes of 8 cores, 1 machine for the load, and 300 machines of 1 core, each with 4 agents and 32 workers. The load was 2 million checks and 500
changes a second. The build had extra counters, and switches for variants of the policy. In a *storm*, a server fails every second. Waits are p50 / p99, in ms.

**No answer in any run was stale or wrong.** Two things limit what these runs show. Traffic ran through tunnels in user space, so a packet cost far more than
on a real network. And about 10 more runs were lost, because the benchmark could not then finish once a machine had gone.

### With 60 million grants

This is one run of 30 s for each scenario, with `--share`. The import took 105 s, and all agents had the state 60 s later. The leader was lost once meanwhile.

| scenario | wait | healthy checks refused, of about 60 million |
| --- | --- | --- |
| steady | 77 / 161 | 0 |
| storm, twice | 84 / 250, and 87 / 256 | 0 |
| 7 bursts of 20,000 revocations | 265 to 490 each | 0 |
| a rack cut off | 77 / 152 | 0 |
| 300 servers killed | 88 / 248 | 282,454. With 4 agents loading on each core, the last was back after 12.2 s. |

Of a write's wait, the commit took about 8 ms, and about 45 ms more passed until it was in force. Most of that was spent waiting for the slowest feeder's next
range, and for gossip.

### Variants of the policy

These runs had 200,000 grants, and 22 s for each scenario. The *smoothed* variant set a lease's length as TCP sets its timeout, dropped two rules that
lengthened leases, and let a check wait for 1 s. A cell with two results is two runs.

| policy | nodes | steady | storm |
| --- | --- | --- | --- |
| that of `a6aca4c` | 5 | 91 / 209; 62 / 101 | 98 / 491; 63 / 143 |
| the same | 3 | 71 / 104; 80 / 190 | 68 / 191; 75 / 203 |
| the same | 15 | 63 / 103 | 62 / 148 |
| a fixed lease of 500 ms | 5 | 76 / 148 | 114 / 436 |
| no lease over 150 ms | 5 | 96 / 672 | 94 / 645 |
| smoothed | 5 | 85 / 146; 71 / 119 | 72 / 166; 85 / 288 |
| smoothed | 3 | 82 / 140 | 85 / 203 |
| smoothed, with 40% of the interval between ranges | 5 | 102 / 150; 108 / 166 | 94 / 192; 99 / 229 |
| the same | 3 | 97 / 185 | 96 / 236 |

The smoothed variant was no worse with two rules fewer, but the runs could not show that it was better. The node whose host was busiest decided each result.
One run of `a6aca4c`'s policy on 3 nodes refused 2,005 healthy checks, all on one server.

### One slow node

One node of 5 had 30 to 70 ms added to all that it sent. That cost far more than a dead node, since one cache on a slow feeder makes every write wait.
[Choosing a feeder](choosing-a-feeder.md) is the answer.

| | storm |
| --- | --- |
| no slow node | 63 / 143 |
| one slow node, in 3 runs | 166 / 276; 169 / 398; 178 / 393 |
| it closes its subscribers' links | 158 / 346 |
| that, and caches follow only nodes within 20 ms of their quickest (1 run) | 80 / 215 |

### One cache for each worker

| 9,600 caches on | nodes | policy | steady | storm |
| --- | --- | --- | --- | --- |
| 300 machines | 5 | that of `a6aca4c` | 354 / 648 | 828 / 1,796 |
| 300 machines | 15 | the same | 285 / 1,144 | 382 / 1,847 |
| 30 machines of 3 cores | 5 | the same | 246 / 339; 234 / 324; 250 / 354 | 432 / 1,066; 550 / 1,146; 562 / 1,218 |
| the same | 5 | ranges are never held back | 199 / 1,320; 224 / 1,798; 223 / 1,503 | 625 / 1,734; 527 / 1,531; 694 / 1,507 |
| the same | 5 | that, and smoothed | 199 / 517; 224 / 660; 235 / 386 | 271 / 1,217; 281 / 775; 271 / 768 |

Some of these runs refused healthy checks, at worst 5,404 of 40 million.

The cause was a feedback loop. Each feeder held a range back until most of the *whole* fleet had the last one, so feeders waited for each other. The lag that
resulted then lengthened the leases, to about 1.1 s. A model of that loop predicted the median without the holding back, but not the tail.
[One control loop](one-control-loop.md) replaced it. The review also sketched [delegated leases](delegated-leases.md), for larger fleets.

## On one machine

| finding | what came of it |
| --- | --- |
| A burst could stretch leases to 1.5 s. A server that froze just then made a write wait 841 to 1,581 ms, against 460 at most for `b708eb6`. | [One control loop](one-control-loop.md) |
| 20,000 single revocations from 64 clients took 2.3 s, against 1.4 s for `b708eb6`. Clients took busy nodes for silent ones, and their retries tripled the time. | [Retry budgets](retry-budgets.md) |
| With 3 nodes on one core and 1,200 agents dialling, an election took 9 s. | [Nodes' handshakes go first](choosing-a-feeder.md#handshakes) |
| A refused check cost 30 µs instead of 0.6, so a fleet that refused starved its nodes. | [Why `verify` failed at full size](runs/fault-test-runs.md#why-verify-failed-at-full-size) |
