# The lease tree on separate machines

## The questions

One machine of 32 cores is full with 1,200 agents, at 24 cores. So it cannot say what 10,000 caches wait when each has CPU time to spare, and its proxies neither lose packets nor steal time. We ask:

1. How long does a write wait with 10,000 caches behind relays, at the median, in a storm and for a burst of 20,000? Do short leases hold on shared hosts?
2. How much of that is the last hop's crossing of a network? That decides whether datagrams are worth their code.
3. What changes with 8 sites, the farthest at 80 ms, and when a relay dies, a site is cut off, or the leader's site loses power?

A turn costs about 90 µs at both ends, so 10,000 caches at a round of 10 ms need 90 cores, besides their workers and the machines' tunnels. We take 32 machines of 8 cores for them, 5 for the nodes and 1 for the load.

## The first runs

These are of `a1a4c50e`, built without LTO, once each, for 10 s a scenario (15 s in the first row). There were 5 nodes, 500 changes a second, and 100,000 grants (500,000 for the 1,200 in one site). All had `--clock steady`, but the last.
Packets crossed tunnels in user space, with a round trip of 2 ms. **The hosts took 0 to 54% of a machine's cores, and the worst machine of each run lost at least 30%.** No answer was stale, wrong or unverified.

*Beside* means that each machine was a site, with 2 relays on it. *Spread* means 8 sites with one relay on each of their machines, so that most last hops crossed the network. Waits are p50/p99 in ms.

| agents, machines | relays | steady | storm | slowest burst | healthy checks refused |
| --- | --- | --- | --- | --- | --- |
| 10,000 on 32 | beside | 432/528 | 218/406 | 1,127 | **213,065** of 30 million when steady, 0 in the storm, **1,903** in bursts |
| 5,000 on 16 of the quieter | beside | 99/173 | 92/174 | 730 | 0 |
| 1,200 on 32 | beside | 65/102 | 63/99 | 333 | 0 |
| 2,400 on those 16 | spread | 58/117 | 51/129 | 361 | 0 |
| 2,400 on 32, sites at up to 80 ms, nodes 10 ms apart | spread | 170/207 | 170/216 | 560 | 0 |
| 1,200 likewise, default `--clock`, which trusts no clock there | spread | 192/313 | | | 0 |

- **The wait is that of the most starved machine.** With 312 agents, a machine that lost nothing to its host was about half idle, and the worst were 11 to 18% idle. Its agents took 2.4 cores and its two relays 1.75, which at a round of 18 ms is 140 and 100 µs a turn. Our estimate of 90 µs for both was wrong by a factor of 2.7.
- **A relay costs much before it has any caches.** Two relays with 38 caches between them took 0.5 cores, and their machine's tunnel as much again. A node took about 1 core for 69 relays, and its tunnel 1.4.
- **The fleet's least round applied where it does no good.** It is meant for a fleet that shares one machine, and gave 18 ms to relays with 19 caches each.
- **`status` raised false alarms.** It said "No relay of m3 is current" and pointed to the runbook, for relays that were a few positions behind.
- **With no clock anywhere**, a check's p99 was 52 to 61 ms in the nodes' sites and 168 ms at 80 ms. Each worker checks one at a time, so the fleet made 235,000 checks a second of the 2 million that were due.

**Faults.** In 75 s of the run with distances, one relay was killed and another frozen, the farthest site was cut off for 6 s, and the leader and its neighbour were cut off and lost their power for 10 s. Only the cut site refused, for 5.5 s. The load's file was too large to fetch, so the waits of this run are lost.

## With the beat and datagrams

These compare `048dd455`, which has [the first version of both](../the-beat.md), with `a1a4c50e`, on 38 other machines of the same sizes. All had `--clock steady` and no added distance. No answer was stale, wrong or unverified.
In each run of 10,000 agents, 3 or 4 machines lost 21 to 46% of their cores to their hosts, and the worst was only 9% idle.

| 10,000 agents, one run each | steady | storm | slowest burst | healthy checks refused, of 60 million | a machine's relays, cores |
| --- | --- | --- | --- | --- | --- |
| `a1a4c50e`, beside | 264/421 | 194/352 | 1,033 | 41,069 | 1.75 in the first runs |
| `048dd455`, beside | 355/453 | 349/442 | 1,013 | about 139,000 | 1.0 to 1.1 |
| `048dd455`, spread | 278/472 | 272/467 | 1,034 | about 900 | 1.1 |

So **both builds miss the targets of 125 and 300 ms by a factor of 3, and both refuse**. We packed the agents too densely to learn what 10,000 servers with CPU time to spare would wait. That needs at least twice the machines.

To take that saturation out, we ran storms of 2,400 agents, spread. For the last row, the machines dropped UDP to each other.

| | the storm's p50/p99 in each run | agents' cores | datagrams sent again |
| --- | --- | --- | --- |
| `a1a4c50e` | 64/117, 78/133, 86/135 | 20 to 22 | |
| `048dd455` | 103/391, 73/128, 83/121 | 44 to 50 | 10 to 13% |
| the same through TLS | 68/135, 68/124, 67/116, 73/131, 64/124 | 55 to 57 | |

- **Datagrams shortened no wait here.** The probe's 40% did not hold. A turn cost the agents no less either: 7 million turns took 44 to 50 cores, and 9 million through TLS took 55 to 57.
- **The beat bought nothing here, for over twice the CPU time.** It gave 3 or 4 times as many turns, but a write waits for whichever machine its host has just stalled.

**Our mistakes.** The first rule against UDP named the wrong ports, so that run counts as one with datagrams. Then a script hung after each of 7 runs and left the rule in place, so the runs did not alternate as planned, and the time for repeating the faults was gone.
