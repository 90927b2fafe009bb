# The relay sets the pace, and the length of every lease

**Decision.** A relay times the answers to its own turns, and sets from those both how often a cache has a turn and how long its lease is. No holder lengthens its own lease by being late. When answers queue, all leases lengthen within two rounds. [The policy](../docs/policy.md) has the rules.

**Status: stands.** It replaces the lengths of [the lease tree](lease-tree.md), and one of the two controllers of [the beat](the-beat.md).

Unless they say otherwise, figures are **in virtual time**, from [trials](attempts/slack-trials.patch) in the protocol's test world. Nothing there takes CPU time, a hop takes 0.1 ms and a commit none. They repeat exactly, so each is one run. Times are in ms.
The machine was too crowded for real ones: release 0.3 itself had a median wait of 259 ms there, for a fleet that has 63 to 84 on a quiet one.

## The problem

The median write waits for one round, and the slowest wait for the longest lease. Each cache asked for twice the worst delay that it had met in 20 s, and each relay for 65 ms more than its longest cache. So the machine that stalled most set every administrator's p99.
Earlier trials on real processes had shown that one short lease for all takes a third off a storm's p99. They had also shown the catch. When half of the cores vanished, the p99 rose from between 203 and 347 to between 693 and 933, since waiting checks and moves took what CPU time was left.

## The limit

A server that falls silent has to be waited out, and its lease has to last from one turn to the next. A holder may count on 88% of a lease. So at a beat of 14 ms, no lease can be shorter than 18, and 10 ms of slack make it 29. A relay that renews every 10 ms needs (29 + 10) / 0.88, which is 44.

## Who measures, and what is sent

| option | verdict |
| --- | --- |
| Caches measure their lateness, and relays take the median of what they ask for | A cache of 0.3 remembers a delay for 20 s. And in overload its request is itself in the queue. |
| New fields: crowded, slack, shed | They need two versions of four messages, and old caches would not heed them. Not built. |
| **The relay times each answer, from when the turn was due** | No message changes. A long slack is itself the signal of a crowd, which old caches heed too. |

The nodes already named the median of the relays' usual leases. That number also has fixed leases and distance in it, so it cannot be the slack: in a fleet with `--lease 500ms`, it would have doubled each relay's lease. A thread therefore takes **the lesser of the fleet's number and its own measure**.

## Stalls: the trade-off

There are 16 machines, each with a relay and 8 caches, in 4 sites. Six lose 35% of their time and the rest 3%, in stalls that average 25 ms. There are 500 writes a second for 30 s, and each cache has a check every 50 ms. *Waited* is the share of checks that found no lease.

| slack | hosts stall: a write's p50/p99 | waited on good hosts; on bad, % | only relays stall: p50/p99 | waited, % |
| --- | --- | --- | --- | --- |
| before: each holder's own | 38/148 | 0.3; 0.7 | 33/131 | 0.05 |
| each relay's own median server, twice | 32/124 | 1.4; 3.7 | 0.4/85 | 0.01 |
| and no more than the fleet's median | 28/83 | 1.7; 15 | 0.4/38 | 0.02 |
| that, 1.5 times | 26/77 | 1.8; 19 | 0.4/38 | 0.02 |
| **and a delay counts as 40 at most** | 26/71 | 1.8; 18 | | |
| that, once | 22/54 | 2.0; 22 | 0.4/38 | 0.02 |
| a fixed 10 ms | 18/40 | 2.0; 25 | 0.4/38 | 0.02 |
| twice, with the cache of 0.3 | 36/124 | 1.5; 10 | 17/49 | 2.1 |

All rows but the first and the last have the new cache, which keeps a home that works. That is why the median falls to 0.4 when only relays stall: the caches have left the bad ones.

**The cost falls on machines that stall.** A good host here still stalls about once a second, and its first check afterwards now waits for a round trip. On hosts that never stall, 2 checks in 10,000 wait.
A fixed slack is best in this table, but it refused checks in the earlier trials on real processes. With no margin over the worst delay, the median server loses its lease whenever a delay is a little worse than the last. Of 10 stalls of 30 ms that struck the whole fleet, margins of 1 and 1.25 lapsed in 3, and 1.5 in none. So we chose that.

## Floors

A cache that froze after its report used to get one more lease with an old floor, which cost a round. Now a lease demands the small ranges that travel with it. A cache that is only slow asks again, and that next lease demands only what is due. So a fleet in which every server takes 200 ms over one change still answers throughout.

We tried the same at the nodes. These are the longest waits when a relay freezes in a stream of writes, in 4 phases.

| a node's lease demands | 60 caches | 1,200 | 1,200, and the relay is 80 ms away |
| --- | --- | --- | --- |
| before, with the old lengths | 79 to 100 | 98 to 123 | |
| **what is due** | 31 to 39 | 45 to 55 | 329 |
| also what half of that relay's servers have | 31 to 39 | 45 to 53 | 329 |
| every small range that it has sent | 31 to 39 | 45 | 273 |

The distant relay's lease was still long from the fleet's start, so only the differences in that column count. The last row gains up to 10 ms, or 56 at a distance, once for each relay that dies. **We left it out.** A node's floor binds every cache of the relay, and cannot be taken back. One small change that is slow to apply everywhere would then make the whole fleet's checks wait, and refuse them after 1 s.

## A relay's lease

It has no slack of its own. If a renewal is late, the relay grants shorter leases, so its caches' slack covers both hops. The nodes' delays count as a server's do, so a cluster whose nodes stall gets longer leases.
Our first version renewed every 10 ms however many relays there were, and gave servers with a machine each a beat of 5 ms. But [a node's packets are what gives way](where-the-time-goes.md) with 100 relays. Both now grow with the relays, to the former 25 and 14 ms at 100.

We removed "short of leases" from the reasons for being reluctant, and had to put it back. A relay that is cut off from the nodes goes on granting, ever shorter leases, so no grant is overdue until checks have waited 10 ms. It now counts only while the nodes' answers are late. Without that condition, a relay that had merely stalled said so on waking, and its caches believed it for a second.

## The guard against overload

| it is | and acts |
| --- | --- |
| Slack covers 4 times the median delay of the last two rounds. | A relay tells the nodes at once when its need rises by a quarter. |
| A near cache is sent ranges only once it has reported the last. | The old window let a round's worth of turns through whenever one report came. |
| While most answers are outstanding, a cache that has lapsed and owes a report gets one turn in 250 ms, and a spare one in 500. | This is what paces a cache of 0.3. |

In the scene of a tenfold overload of every relay, with 600 caches **of 0.3**, the longest lapse was 4.4 s. It is now 0.88 s, so nothing is refused. It was 2.7 s with a rest of 100 ms, 1.7 s with 175, 1.05 s with 250 for spares too, and 1.2 s with 400.
[An earlier window](bugs/overload_feeds_itself.md#a-window-at-the-relay) could not tell a full line from a slow cache. Nor could our first draft, which made a lone slow cache refuse. Asking whether *most* answers are outstanding tells them apart, and needs no receipt for a grant.

Here one relay's line to 400 caches suddenly takes longer over each message. Each cell has the longest lapse, and then the longest wait from 3 s on, in times that the line needs for one round.

| µs for each message | 100 | 180 | 220 | 250 | 280 | 350 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 180; 3.4 | 382; 1.9 | 486; 1.6 | 577; 1.6 | 676; 3.0 | 1,821; 12.5 |
| new relay, cache of 0.3 | 135; 2.0 | 271; 1.8 | 353; 1.9 | 416; 1.9 | 480; 1.7 | 1,108; 10.0 |
| **both new** | 57; 1.9 | 144; 1.9 | 176; 1.9 | 200; 1.9 | 283; 1.9 | 280; 2.0 |

**Caches of 0.3 can still overload a relay.** Their probes are answered at once, and their requests cost a read. In the scene below they refused 72 checks, where they had refused 255. That was before turns went first, and the tests no longer have such a cache.

### Relays that are short of CPU time

In the simulation, 250 caches have relays that suddenly take 100 times as long over each read and each step. With both halves new, 48 checks were still refused in 4 s. A thread's pass took 600 ms where its turns needed 200, since every lapsed cache asked the other relays how they were, and those answers went before the turns.

| change | checks refused | caches without a lease after 2 s |
| --- | --- | --- |
| none | 48 | 240 |
| slack also follows the median server's last delay, and the relay's lease grows ahead of it | 16 | 228 |
| a relay that has just answered slowly is not asked again early | 6 | 175 |
| in a crowd, turns go before the answers to questions | 1 | 178 |
| **the last two** | 0 | 0 |
| all three | 0 | 99 |

We had expected quicker long leases to be the cure, and they were the least of it, so that row was not kept. An answer waits for 250 ms at most, or the cache would dial again. With all three changes, relays that were 120 times slower refused 5 checks, and at 150 times 78.

## One controller, not two

The old pacer had a gap that widened with late reports, and a beat that followed the median delay. We kept the beat. What that took:

- **The gap came back in one line.** With all turns at the start of a beat, the last waited in the line with stale contents, and a write took 2.3 rounds. Turns now spread by the measured queue, and half of that is added back to the measure.
- **A queue that never empties is a whole round long, and not half.** Without that correction the beat went to 250 ms and swung.
- **Each change of the beat moves all beats**, since they are multiples on the wall clock. That gave some caches two turns at once, which looked like a queue. So ranges are at least three quarters of a beat apart, and the beat falls only for a good reason.
- **The beat falls four times as fast**, to a sixteenth in a second, so that waits are usual again 2 s after an overload.

## The beat follows a machine's caches

The shortest beat was 12 µs for each cache of the fleet, up to 14 ms, which suits a fleet that shares one machine. A relay now counts its links by address. With one cache on each, the beat of 1,200 caches is 5 ms in place of 14, and no write waits over 6.
Links from the relay's own machine tell nothing, since other relays' caches or a proxy may be there. So a benchmark on one machine keeps its beat, and cannot show this gain.

## Not reached

The aim was half the lines and a third of the time constants. With [the cache's half](the-pace-of-a-cache.md), the policy has about 3,000 lines where it had 2,440, and 56 constants where it had 77. Some of that came out of the relay's table, which now sees the policy through one type, `Pace`.
Nothing here makes a turn cheaper, or turns rarer in a steady stream on one machine.

## What we kept

A server that keeps writes waiting still loses a lease that `--lease` or its distance has made long. Those are the two ways left to lengthen one's own.
