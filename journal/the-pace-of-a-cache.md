# A cache that lateness does not hurry

**Decision.** A cache answers its relay's turns and sends next to nothing else. If a turn is late, it asks one other relay how it is, and moves only if that one answers first. It is in one of four states, and pays for early alarms and for moves from one budget. A large site leaves slow nodes alone. [The policy](../docs/policy.md#choosing-a-relay) has the rules.

**Status: stands.** It replaces the false alarms, the asking every 50 ms, the stand-ins, the scouts, the watch on distant relays, the cache's own measure of lateness, and the driver's separate timers for haste and for dialling.

## The problem

[Overload fed itself](bugs/overload_feeds_itself.md). A late answer made a cache ask again, follow a second and a third relay, and dial. Each earlier fix had added a reason to be more patient, and every such reason came after the first late answer, when the damage was done.
On 106 machines the same happened one level up. The nodes were slow, so the relays ran short of leases, and 10,000 caches turned to the nodes.

## The options

| option | verdict |
| --- | --- |
| Move at the first late grant, but ration the moves | The first move of every cache is the one that swamps the relays. With the budget and nothing else, the tenfold scene below lapses for 2 s. |
| Never move early | A dead relay then makes its caches' checks wait, and a stalling one keeps them. Not built. |
| [A window at the relay](bugs/overload_feeds_itself.md#a-window-at-the-relay) | It needs a receipt for every grant, and throttled what slow caches need. |
| **Ask first, and move only to a relay that has answered sooner than the home** | A cache cannot tell a dead home from a crowded fleet by the home's silence, but it can by another relay's answer. The question is the one that H4 has it ask anyway, brought forward. It costs one small message and a round trip within the site. |

A far relay is still asked for a lease at once, since a second round trip would use up the grace period.

## What each rule gains

These are four scenes of the protocol's tests, in virtual time, with 100 writes a second and the new relays. Nothing in them is random but a fixed seed, so each ran once. [The switches](attempts/switches-of-a-cache.patch) turn off one rule at a time. A cell that is empty did not change by more than 5%. No CPU time is modelled, only the relays' lines.

- **Tenfold:** the lines of 3 relays with 600 caches suddenly take 0.5 ms over each message, for 3 s.
- **Nodes:** all nodes stop for 200 ms in every 250, for 5 s, beside a site of 200 servers.
- **One relay** of a site's 3 stops for 35% of the time, 25 ms on average, for 40 s. The site has 30 servers.
- **All relays** of that site do, each on its own, for 20 s.

| | tenfold: messages; moves; the longest lapse; a write's p50 | nodes: messages to them; moves | one relay: moves; a write's p99 | all relays: messages; the longest lapse; a write's p50 |
| --- | --- | --- | --- | --- |
| the old cache | 61,439; 5,654; 879 ms; 726 ms | 8,214; 1,200 | 241; 31 ms | 81,247; 55 ms; 16 ms |
| **the new one** | 18,151; 376; 868 ms; 275 ms | 173; 547 | 35; 6 ms | 95,940; 72 ms; 6 ms |
| it moves without asking first | 36,294; 8,373; **2 s**; 2 s | 173; 740 | 35; 2 ms | 90,297; 75 ms; 6 ms |
| it asks again every 50 ms | **49,525**; 374; 695 ms; 249 ms | | | |
| it returns to a late relay after 2 to 4 s | | | **205; 29 ms** | 87,618; 58 ms; 11 ms |
| it does not suspect the nodes | | **1,562**; 547 | | |
| it asks its lifelines every second | | **2,301**; 547 | | |
| it has no budget | | | | 90,475; **17 ms**; 6 ms |
| long rounds do not put off its alarm | | | | |

**Asking first is what ends the collapse.** We had expected that of the budget, and of suspending early alarms in a crowd. Neither gains anything in these scenes, and the budget makes checks wait longer where every relay stalls.
Both stay, because these scenes have no CPU time, and on real cores an earlier trial of early moves made a sudden overload three times worse. They bound what a fleet can send to a few messages in 16 turns whatever happens. Whether they are needed beside asking first has not been measured on real cores.

**Keeping a home for good would leave a restarted relay empty.** So a cache still returns to its first choice, but each late answer of that relay, even to a question, puts the return off by 8 to 16 s. A relay that stalls a third of the time earns that faster than it runs out.

## Questions are not free

The simulation's relays have finite CPU time. When they became 100 times slower, 250 caches that asked before they moved still refused 33 checks. A trace showed 860 answers to questions beside 1,031 leases, and each costs a relay the same.
A grant that had queued for 400 ms still told of a cycle of 22 ms, so every turn was late, and each late turn cost two questions. These are single runs of one seed, and the table above is from before them.

| change | checks refused in 4 s |
| --- | --- |
| none | 33 |
| only a relay that might be waiting for the nodes is asked whether it lives | 3 |
| the queue that the last grant met counts as a round, also once the lease has lapsed | 38 |
| a crowded relay is asked every 1.5 s | 61 |
| no request is urgent in a crowd; or a request is repeated two cycles later | 36; 34 |
| the first two | 2 |
| the first three | 1 |
| **and that queue also excuses late ranges** | 1 |
| and a second relay is asked only 250 ms after the first | 1 |

The last refusal is of a cache whose first lease in the overload came after 781 ms, and was still only 44 ms long. So `known_issue_a_crowd_whose_relays_are_suddenly_100_times_slower_refuses_checks` remains, with 1 refusal where there were 255.

## Slow nodes, or relays that have lost them

To a cache these look alike: its relays answer, and lack leases. In the first case every site has the trouble, and turning to the nodes makes it last. In the second only the nodes can help.
A site of up to 16 servers turns to them after 100 ms, as before. A larger one waits until its checks have waited for 400 ms, less three round trips. It then asks a node how it is, and moves only if the answer queued for under 50 ms. Otherwise it tries the next, and asks again in its own turn, of which a site has 20 a second. A queue that lasts for seconds comes to look like distance, so the caches then do move, at that pace.

**That has a price.** If a large site near the nodes really loses its relays' way to them, checks wait for about 420 ms where they waited for 120. None is refused. Relays that are dead or frozen are left as quickly as before.

Idle links cost the nodes too: 10,000 caches with 3 lifelines each asked 30,000 questions a second. H4 does not need those, since the site's relays ask every node. A large site's lifeline now rests for up to 20 s, which is within the 30 s after which a relay closes an idle link. A dead lifeline is therefore replaced up to 20 s later than it was.

## Very distant relays that trust no clock

[We had written](bugs/distant_site_refuses_without_relays.md) that nobody in a site can know that its relays have lost the nodes before a round trip has passed. That holds for one request. With a request every 50 ms the leases come as a stream, and the gap shows after 50 ms and an eighth of a round trip. This replaced the questions that were asked at the same rate, and refuses nothing up to 700 ms.

## Wrong guesses and faults

- **That one request at a time suits every near cache.** Seed 177 of the simulation has a fixed lease of 100 ms behind a relay that takes 150 ms over each. Such a cache overlaps its requests, as a distant one does.
- **That the time for a move within the site counts from a failure.** A cache that had moved because its home was reluctant waited two of the new home's cycles, and lapsed for 617 ms at a round trip of 200. It now counts from when the site's last lease was due.
- **That every site needs 100 ms for a move within it.** Seed 1606 has a site with one relay, whose checks then waited for nothing.
- **That a relay's every late answer is a failure.** A frozen relay answers all its questions when it thaws, and one freeze kept its caches away for a minute. One spell of silence now counts once.
- **That a slow answer means a crowd.** A searching cache spared a relay for four times as long as its last answer had queued, so one that had just thawed was not asked, and checks waited for up to 500 ms on real processes when the home froze next. That rest is now at most four of the home's rounds, which are long only in a crowd.
- **Sparing the nodes kept a cache from one that was already serving it**, since the node's leases kept moving the moment of last resort.
- **A cache that sleeps longer counts less of a stall as an absence** (H7). With longer leases a starved cache ended its roll call too soon, which a test of restores caught. After a long stall it now plans its ticks 20 ms apart.

## Size

The aim was half the lines and a third of the time constants. The cache's half had 1,465 lines and 33 constants, and has about 1,600 and 20. **So it is no shorter.** The states and the budget take a sixth of it. The rest is what the scenes ask for: partial leases, long ranges on thin lines, compacted logs, registrars, lifelines, and now the slow nodes.

## Not done

A check's wait for a core during a burst of 20,000 revocations is as it was, and so is the cost of a turn. Neither could be measured on a machine that was shared with compilers.
