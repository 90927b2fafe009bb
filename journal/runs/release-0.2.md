# Release 0.2 on separate machines

## The questions

[The first runs](tree-on-machines.md) left four questions that one machine cannot answer.

1. What does the brief's fleet wait in a storm, with all 60 million grants? Its 1,200 caches need about 720 GB, so we take 40 machines of 8 cores and 32 GB.
2. What do 10,000 caches wait when their machines have CPU time to spare? 32 machines were too few, so we take 80.
3. What do they wait in 8 sites, the farthest at 80 ms, and when a relay dies, a site is cut off and the leader's site loses power?
4. What does a check cost with the default `--clock` on these virtual machines?

## The machines

Each was a virtual machine of 8 cores. Five ran the nodes, and one the load. Each of the others ran one relay and its share of the servers, in 8 sites, so most last hops crossed the network.
Packets crossed tunnels in user space, with a round trip of 2 ms. The hosts withheld CPU time, and the tables give the worst machine's loss over each run. All runs had 500 changes a second, and `--clock steady` unless it says otherwise.
Waits are p50/p99 in ms. **No answer in any run was stale, wrong or unverified.** Only `29b00fa6` was built with LTO.

**The floor here is high.** With only one server on each of 40 relays, `c0c1958b` waited 37/64. So 1,200 servers add about 17 ms to the median, and the rest is the commit, the tunnels and the hosts.

## The brief's fleet, with 60 million grants

| build | steady | storms | bursts | import | agents' cores | check's p99, from due | worst loss |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `c0c1958b`, 15 s each | 56/104 | 55/90 | 275 to 408 | about 430 s | 23 | 3.2 ms | 22% |
| `29b00fa6`, 20 s each | 53/94 | 52/101, 51/91, 56/121 | 196 to 258 | about 370 s | 11 | 1.8 to 2.8 ms | 26% |

No healthy check was refused. All servers had loaded the grants 57 and 44 s after the import. In the first run we started the next too soon, and lost one machine's record of its checks.
The import is much slower than [0.1's 151 s](earlier-figures.md#at-full-size). It ran at a flat 420 pieces a second, with the leader on 2 of its 8 cores. We suspect [the pace of the pieces](../guards.md#pacing-the-pieces), and have not tested that.

## 10,000 servers on 80 machines

Each had one worker. There were 100,000 grants, and 2.08 million checks a second.

| build | sites | steady | storms | slowest burst | healthy checks refused | worst loss |
| --- | --- | --- | --- | --- | --- | --- |
| `29b00fa6` | near | 121/238 | 117/258 | 535 | 0 of 75 million | 40% |
| `29b00fa6` | near | 138/348 | 227/965 | 412 | 45,471 | 35% |
| `29b00fa6` | near | 202/460 | 239/609 | 603 | 36,404 | 55% |
| `422ecc1b` | near | 636/1,759 | 168/394 | 782 | 77,760 | 59% |
| `29b00fa6` | up to 80 ms, nodes 10 ms apart | 318/719 | 229/436, 280/483, 233/387 | 878 | 0 | 52% |
| `72f6fc8b`, 45 s | the same | | 188/302 | | 0 | 38% |

The others lasted 12 s a scenario. In the second and third rows, only one and two machines logged refusals. Most machines were about half idle.
So twice the machines did not help as we had hoped: among 80, some machine has nearly always lost half of its cores, and every write waits for it.

## Faults at that load, with the distances

| event | `29b00fa6` | `72f6fc8b` |
| --- | --- | --- |
| a relay is killed, and later the farthest site is cut off for 6 s | longest wait 749 ms; only the cut site refused | 430 ms; the same |
| the leader's site, with 2 nodes, 10 relays and 1,250 servers, is cut off and loses its power; the nodes return 19 s later | longest wait 5.1 s; **14 million checks refused in other sites** | 1,015 ms; none refused elsewhere |

The refusals were [a stampede to the nodes](../bugs/caches_stampede_the_nodes.md). An earlier run of `c0c1958b` with 5,000 servers had not shown it, and had a longest wait of 531 ms.

## The default clock

With `--clock auto`, nobody trusts a clock on these machines. `72f6fc8b` ran 1,200 servers with 100,000 grants, for 12 s a scenario, and the worst machine lost 44%.
A check took 14 ms at the median and 38 ms at p99. Each worker checks one at a time, so the fleet made 650,000 to 680,000 of the 2 million checks a second that were due. None was refused. Writes waited 99/160, and 108/167 in a storm.

## Our mistakes

We asked for the scenario `floor`, which runs only on one machine, and waited 2 minutes before we read the error. We had no run of 0.1 on the same machines.
