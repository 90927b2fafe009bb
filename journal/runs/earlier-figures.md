# Figures of earlier builds

The performance page gave these until 0.2 was measured.

**Except for bursts, distant sites, filters and the sections that name 0.2, every figure here is from before [the bug fixes](../bugs/README.md) that followed `2b091fcb`**, and each section names its code. Those fixes [have costs](../bugs/costs.md): imports, for one, are slower.
**They are also from before [relays](../../docs/sites.md)**, when every cache held leases of 100 ms or more from the nodes. So they describe release 0.1, and not 0.2.
The names `2444e9e1`, `c145341f` and `3eebb3ce` are those of earlier builds, and are not in the repository's history: they and their neighbours were joined into the one commit `2b091fcb`.
That is the nearest code that you can check out, and [the journal](../runs/release-0.1.md) says how each differed.

All runs used default flags and verified every answer. **No answer in them was stale or wrong.** The virtual machines' network was slower than a real one, and their hosts sometimes withheld CPU time.

## At full size

One run of `2b091fcb` had 1,200 servers of 8 workers, 60 million grants, 2 million checks and 500 changes a second. The 5 nodes had 8 cores each, and the servers shared 150 machines of 2 cores.
Importing the grants took 151 s, and all servers had loaded them 60 s later. One node's host withheld up to 3 of its 8 cores throughout.

| scenario | median wait | p99 | longest | healthy checks refused |
| --- | --- | --- | --- | --- |
| no failures, 100 s | 68 ms | 182 ms | 245 ms | 0 |
| **a storm, 10 minutes in all** | 69 ms | **208 ms** | 737 ms | 0 |
| the worst 100 s of that storm | 97 ms | 338 ms | 737 ms | 0 |
| 25 bursts of 20,000 revocations | 365 ms | | 555 ms | 0 |

The storm's target of 200 ms is **missed**. A check's p99 was at most 21 µs. Counting its wait for a core, on machines that each ran 64 workers, it was 1.4 to 2.0 ms. One healthy check in 1.7 million had to wait for a lease's renewal.

**The p99 varies widely from run to run on these machines.** [Shorter runs of the same code on 36 machines](../runs/release-0.1.md#the-two-builds-in-turns) had a median wait of about 26 ms, but a storm's p99 was 146 to 440 ms.
In 2 of those 9 runs, healthy servers refused some checks. That was 6 in a million over all 9, which **misses** the target of 1.

This is the first 100 s of the long storm. A write that meets a failed server waits for that server's lease, which is 100 ms.

![The median and the longest wait through a storm, and the checks that were refused](performance/storm.svg)

## The number of caches

![The wait against the number of caches](performance/caches.svg)

The wait grows with the number of caches that each node feeds, because [they take turns](../../docs/policy.md). These runs of `2444e9e1` had 5 nodes, and 100 machines for the servers.
The rows for 1,200 and 9,600 caches are the worst of 3 runs, and the others are single runs.

| caches | median wait with no failures | p99 in a storm | usual lease |
| --- | --- | --- | --- |
| 304 | 30 ms | 110 ms | 100 ms |
| 1,200 | 52 ms | 119 ms | 100 ms |
| 2,400 | 90 ms | 341 ms | 140 ms |
| 4,800 | 191 ms | 384 ms | 240 ms |
| 9,600 | 393 ms | 1,151 ms | 510 ms |

**On such a network, 5 nodes keep a storm's p99 under 600 ms up to about 5,000 caches.** Run one agent on each server, and not a cache in each worker.

## Targets on 106 machines

Each figure is the worst of 3 runs of `2444e9e1`, of 12 to 20 s. None of these runs refused a healthy server's check.

| scenario | measured | target | verdict |
| --- | --- | --- | --- |
| 1,200 agents, a storm: p99 | 119 ms | 200 ms | met |
| the same with 1 node of 5 off: median and p99 | 50 and 397 ms | | for comparison; the other two runs' p99 was 163 and 178 ms |
| with that node delayed by 30 to 70 ms | 57 and 321 ms | within 25% of that | the median is met; the p99 is **missed** in 2 of 3 pairs of runs |
| with that node starved of CPU | 55 and 345 ms | the same | the same |
| those two, from 6 s after the node became slow: p99 | 166 and 199 ms | | |
| 1,200 agents, no failures: p99 | 382 ms | no worse than the 203 ms before | **missed** |
| 9,600 caches, a storm: p99 | 1,151 ms | 600 ms | **missed** |
| 9,600 caches, a burst of 20,000 | 2,186 ms | 1,200 ms | **missed** |

Writes are slow for the first second or two after a node becomes slow, until its subscribers have left it.

## Targets on one machine

Here 3 nodes, 1,200 agents and 9,600 workers share one machine of 32 cores, with 500,000 grants. Cells give the median of 3 runs of `3eebb3ce`, and then the worst.

    inforce-lab bench steady storm burst restart-killed links-starved nodes-starved --seconds 7 --grants 500000

| scenario | measured | target | verdict |
| --- | --- | --- | --- |
| a storm: p99 | 98 (98) ms | 125 ms | met |
| no failures: median | 28 (28) ms | 22 ms | **missed** |
| no failures: p99 | 31 (32) ms | 35 ms | met |
| a check's p99, counting its wait for a core | 0.69 (0.69) ms | 1 ms | met |
| cores that nodes and agents use | 14.6 (14.9) | 13 | **missed** |
| a burst of 20,000 revocations | 264 (269) ms | no slower than the 242 (318) ms before | **missed** by 9% in the median |
| 300 servers killed and started at once: p99 | 266 (681) ms | 250 ms | **missed** |
| nodes left a quarter of their CPU time, or of their bandwidth: healthy checks refused | 0 (0) | 1% at first, and then 1 in 100,000 | met |

The 300 servers start on the machine that the nodes share, so the nodes take the delay for overload and lengthen leases.

### Many single revocations

One client sends 20,000 revocations as 20,000 requests, to 3 nodes and 8 servers on 4 cores (`cargo xtask bursts`). Each figure is the worst of 3 runs of `c145341f`. At most 1 request was sent twice.

| client | all at once | 500 at a time |
| --- | --- | --- |
| Rust | 0.72 s | 0.78 s |
| Go | 0.79 s | 0.66 s |
| Node | 1.47 s | 1.69 s |

The target is that all at once is no slower. By the medians it is 5% slower in Rust, 9% in Node and 18% in Go, so that is **missed**.

## The wait behind relays

These figures are of 0.2, with steady clocks. On one machine of 32 cores, `88294be1` and `cc27b581` took 3 turns each, with 1,200 agents and only the nodes' relays. The host withheld about 1 core in 0.1's first turn. No healthy check was refused.

    inforce-lab bench steady storm burst --servers 1200 --grants 500000 --seconds 7 --seed 6

| | 0.1 | 0.2 | target |
| --- | --- | --- | --- |
| no failures: median | 29 to 36 ms | 22 to 24 ms | 12 ms, **missed** |
| a storm: p99 | 98 to 102 ms | 50 to 63 ms | 40 ms, **missed** |
| the slowest burst of 20,000, which takes all that 1,000 subjects hold | 246 to 619 ms | 180 to 272 ms | 120 ms, **missed** |
| cores | 21 to 23 | 17 to 19 | no more, met |
| a check's p99 with no failures | 7 µs | 11 to 12 µs | 1 ms, met |
| the same, counting its wait for a core | 0.7 to 2.4 ms | 4.7 to 7.3 ms | 1 ms, **missed** |

[On 38 virtual machines](../runs/tree-on-machines.md) of 8 cores, with relays on the servers' machines and 100,000 grants, a storm's p99 was 116 to 391 ms for 2,400 agents. For 10,000 it was 352 to 467 ms, a burst took 1 s, and up to 0.7% of a scenario's checks were refused.
Those **miss** the targets of 125 and 300 ms. The hosts withheld up to half of a machine's cores, and a write waits for the slowest machine.

## Bursts

A burst that takes one grant from each of 20,000 subjects is much slower than the one above: 727 to 1,128 ms in 3 runs of `413f355a`, on the same kind of machine. No check was refused.

    inforce-lab bench burst-scattered --servers 1200 --grants 500000 --seconds 8 --seed 5

Checks and renewals leave the 1,200 caches about 8 cores for a burst. [The journal](../bursts.md#under-the-lease-tree) says where the time goes.

## Distant sites

Here 5 nodes were 10 ms apart, and 60 agents with steady clocks were in 3 sites of 2 relays, at round trips of 20, 85 and 150 ms. All shared 8 cores of a busy machine, at 500 changes and 100,000 checks a second.
Each figure is from one run of 6 s. [The benchmark's page](../../docs/benchmark.md) has the commands. No check was refused, and at most 1.2 in 100,000 waited.

With no failure, the median wait was 201 ms and the p99 219, which meets the target of 250. A burst of 20,000 revocations took 437 ms.

| the longest wait, at the loss of | by a crash | by silence | under 600 ms |
| --- | --- | --- | --- |
| a relay of the farthest site | 497 ms | 516 ms | met, with [a lease 40 ms shorter than today's](../distant-failures.md#a-relays-lease) |
| a follower | 239 ms | 230 ms | met |
| the leader | 497 ms | 592 ms | met |
| the leader and another node | 649 and 657 ms | 563 and 1,013 ms | **missed** |

The links are proxies, behind which a crash shows only as silence.

With 1,200 agents, 50,000 grants and 2 million checks a second, on an idle machine of 32 cores, 2 runs of `413f355a` had a p99 of 234 and 244 ms. The longest wait was 583 and 682 ms when a relay froze, and 979 and 1,266 ms when 2 nodes did, so both **miss** there. No check was refused.
A third run had not finished with the frozen nodes when it was stopped after 80 s, and the cause is not known.

A site of 30 servers, 85 ms away on a line of 100 Mbit/s, missed 300,000 changes, which is 10 minutes' worth, in 60 s. In that one run, on the 8 cores, all answered again 1.8 s after its return. The target is 5 s.

With `--clock none` beside a steady relay, 6 servers at full load on the idle machine had a check's p99 of 0.69, 0.69 and 1.44 ms (`--sites 1 --server-clock none --tick 5ms`). The target is 1 ms.
Where nobody trusted a clock, on the 8 cores, it was 3.0 ms beside the nodes, and 57, 143 and 218 ms in the three sites. Workers there could not keep up with their checks.

## Models, at 60 million tuples

These figures were [measured at `4708618`](../relations.md#how-fast-it-is), with 2 servers on 32 cores. Each is the median of 3 runs.

|dataset|a server's memory, MB|check p50, µs|check p99, µs|20,000 deletions, ms|
|---|---|---|---|---|
|grants|526|0.94|1.5|87|
|the same as tuples|532|1.33|2.2|112|
|hospital|2,251|3.6|8.9|114|
|github|1,302|3.7|10.1|105|
|gdrive|2,222|2.5|12.1|105|

Direct tuples **miss** their target of 10% over grants in speed.

## Filters, at a million rows

In [one run on a busy machine](../filters.md#how-fast-it-is), at `68bf9924`, the median plan took 7.5 µs for a nurse and 170 µs for 1,000 wards. The first sorted page from PostgreSQL took under 3 ms for somebody who sees none, 59 or all of the rows.
For a nurse, who sees about one row in 500, it took 26 to 51 ms, because PostgreSQL reads the rows in sorted order until it has a page. `cargo xtask lists` measures this beside OpenFGA.

## Scopes

`inforce-lab bench scopes` measured these at `ca5d4fee`, [on 8 cores of a shared machine](../scopes.md#figures). Beside 15 million tuples, a server that is scoped to a small store took 56 MB instead of 570.
It loaded in 0.54 s instead of 1.54, which **misses** the target of a quarter. With 300 servers in 30 scopes, a write's median wait was 28 ms, and 32 ms without scopes.

## Holds

`inforce-lab bench holds` measured these [on 8 cores of a shared machine](../holds.md#figures). With 10,000 holds a server, 500 other writes a second cost its agent up to 1.3% of a core more, and waited up to 0.5 ms longer at the median.
Closing 2,000 sessions on 100 servers took 95 ms at the median. The worst time was 168 ms, which **misses** the target of 150.

## Single writes

These figures are of 0.2. In `inforce-lab bench writes --length 3s`, 3 nodes, 3 servers and the client share one disk and 6 cores of a virtual machine (AMD EPYC). Each cell is the range of 3 runs.

| case | result | target |
| --- | --- | --- |
| one write on an idle cluster, median | 2.3 to 3.0 ms | 1.4 ms: **missed** |
| the wait at 500 writes a second, median; p99 | 2.0 to 2.8 ms; 3.7 to 4.6 ms | |
| the CPU of all nodes at that rate | 1.5 to 1.8 cores | 0.4: **missed** |
| single writes a second | 39,000 to 47,000 | 78,000: **missed** |
| 20,000 single revocations at once | 418 to 486 ms | 250 ms: **missed** |
| the same with `--servers 36 --https --connections 64` | 584 to 732 ms | 2 s |
| the same with `--clients 64`, which each send one at a time | 2.1 to 2.3 s | 2 s: **missed** |

Syncs and the waking of threads set these figures. Changes that share a request cost far less.

## Large requests, imports and lasting load

These figures are of 0.2, with 3 nodes and the servers on one machine. [The benchmark's page](../../docs/benchmark.md) has the methods. *Quiet* is a machine of 32 cores, on which an earlier build of `d5a49150` ran one or two cases at a time.
That build [did not pace its pieces](../guards.md#pacing-the-pieces), and [took more snapshots](../snapshots-and-keys.md#a-short-replay-again). *Busy* is 8 cores of a machine whose other cores and disk were shared with builds.

| case, and its `inforce-lab bench` | where | measured | target | verdict |
| --- | --- | --- | --- | --- |
| small writes' p99 beside 250,000 changes: `writes large` | 6 quiet cores with paced pieces, 3 runs | 22 to 24 ms beside grants, and 41 to 101 ms beside revocations; the latest expiry 118 ms | 20 ms | **missed** |
| beside costly offboardings: `writes offboarding` | busy, 2 runs | 9 and 10 ms; the latest expiry 21 ms | 20 ms | met by writes |
| those two with `--nodes-apart 150ms`, where 391 ms is usual | 16 quiet cores, 1 run | up to 65 ms more, and 7 ms more | 20 ms more | **missed**, and met |
| the first of those, with paced pieces | busy, 1 run | 468 to 716 ms in all | about 411 ms | **missed** |
| importing 60 million grants: `writes import` | 16 quiet cores, 1 run | 138 s, and 7.5 GB written by a node | 100 s, 5.2 GB | **missed** |
| checks are back: `power-cut --during-import --nodes 3` | 16 quiet cores, 1 run | 4.9 s, with loading | 5 s, without | met |
| all 500,000 holders, by grants and in a store: `reads` | 6 quiet cores, 1 run | 0.74 and 1.52 s | 1 s | met, and **missed** |
| ReadChanges of a small store beside a large one: `reads` | the same | 20 ms, and 4 ms the second time | 10 ms | **missed** at first |

**Memory levels off under 5,000 single changes a second.** One run of `a1a4c50e` on the busy machine, with a driver that is not in the repository, lasted 74 minutes, with 2 million grants and 2 servers. 2,500 clients granted and revoked in turn, by the clock.
A node's memory stopped growing after about 45 minutes, at 0.85 to 0.97 GB. The leader was killed twice, for 1 and for 3 minutes, and had caught up 5 and 9 s after its restart.
No write failed, and none of 439,506 sampled answers was wrong. Another 196 checks were refused, in 2 minutes in which builds had the machine's load at 160 and 300. The median minute's p99 was 58 ms, and the longest wait 1.5 s.

## Recovery and fallback

These figures were also measured on earlier builds, on smaller virtual machines, with 60 million grants.

|case|measured|target|verdict|
|---|---|---|---|
|[a power cut, with the longest log](../starting.md#on-8-cores): checks are back|4.8 to 5.7 s|4 s|**missed**|
|[power loss, and 1 node of 5 stays away](../unattended-recovery.md#real-power-loss)|9.3 s, unattended|10 s|met|
|[checks unanswered with neighbours](../waiting-and-neighbours.md#on-quiet-machines), 16 servers|0|0|met|
|a neighbour's answer, p99|0.5 to 7.1 ms|2 ms|**missed** in 5 of 9 runs|
