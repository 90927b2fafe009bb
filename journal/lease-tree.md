# The lease tree

**Decision.** Only relays hold leases from the nodes, and a cache holds one short lease from one relay. Every node has a relay inside it. The flat path is gone, with relayed requests, suppression, the rota and rescues.

**Status: stands.** [The rules](../docs/rules.md#a-relay) and [the policy](../docs/policy.md) describe it, [a model](relay-rules.md) checked it first, and [the relay's runtime](relay-runtime.md) has the threads.
Figures here are in virtual time, from `crates/protocol/tests`, where nothing takes CPU time. They compare rules, and forecast nothing.

## The problem

Every node worked for every cache, so 9,600 caches waited about 1 s at p99. And one length had to serve two needs. A lease that crosses a long line must outlast that line's stalls, while a server's must be short, since writes wait it out.
A healthy server at 85 ms was therefore late for every write, and was suppressed.

| design | a node's work | why it lost |
| --- | --- | --- |
| **a tree** | by relay | A dead relay costs its own lease, once. |
| leases from 2 of a site's 3 relays | by relay | It triples the renewals, and needs groups of relays in the log. |
| relays that only bundle requests | by cache | There is still one length. |
| no reports, and every write waits out a lease | by relay | Every write takes about 400 ms. |

## Choices

| question | chosen | the other way |
| --- | --- | --- |
| Which roster backs a lease? | The newest, with no floor before the range that described it. | Backing for each floor needs a roster for each. The gain is one range's wait at a change of roster. |
| How does a node know which leases a reverted relay's report is for (T11)? | Each request names the nonce before it. If the chain breaks, the old leases can only run out. | To name every live nonce takes 20 to 50 in each report. |
| What does a report count for? | Only for the leases on record when it comes. So leaving need not be final, and a reverted cache need not load again. | Credit by incarnation is the model's first stale answer. |
| How does a holder know when it sent a request? | The request's number is its clock, and only nonces are remembered. | A ring of requests overflows at a distance, where over 100 are under way. |
| Which nodes send a relay the log? | All of them the ranges of up to 8 KiB, and one the rest. | With all for everything, 10 minutes of backlog cross a site's line 10 times. With one, its death delays every write. |
| Who decides the longest lease? | The operator, or twice the median server's need, which the nodes sum up. | With a fixed cap, every check of a fleet that is all distant would wait. With a relay's own median, a lone hostile server is its relay's median. |
| Does a cache hedge, and move only if the standby is better? | It just moves, and goes on reporting to the old home. | A standby's lease is of no use without its ranges, which is another round trip. |
| Does a relay without a clock grant only empty leases? | No: T9 to T11 are built, since nodes on virtual machines are the usual case. | Every check on a steady server would cross to the nodes. |

The first plan gave every cache 30 ms. On shared hosts a fixed 25 ms had lapsed for up to 68% of the time, so each holder measures its own delays instead.

## What it costs

- **A hostile server can delay every write by about 100 ms, for ever.** It need only stay within its lease. Suppression held it to an eighth of the time, but took 1,000 lines and kept refusing healthy servers. Revoke its certificate.
- **A server that flaps costs one lease each time**, where its third fault used to be its last. But that lease is 25 ms, and not 100 or more.
- **Nodes that are cut off from each other serve nobody through their own relays.** A cache that reached each directly used to go on. [Partial leases](bugs/split_nodes_serve_nobody.md) have since mended that.
- **A fixed lease is at most 1.76 s**, which is what a relay can count of 2 s.

## Waits

| scene | a write waits | checks wait |
| --- | --- | --- |
| a lone write, with hops of 0.1 ms | at most 0.4 ms | no |
| a cache falls silent | 14 to 35 ms, once | only its own |
| a node dies with its relay, on either clock | at most 105 ms, once | no |
| a relay is restarted on purpose | no longer | no |
| a site at 150 ms loses a relay and 2 nodes of 5 | under 600 ms, once | no |
| one cache of 4 lags by 200 ms | no longer, after the first | its own, for under 1 s |
| one cache of 9 is 85 to 800 ms away | no longer, after the first | its own, for a round trip and 60 ms |
| 20,000 revocations, 9,600 caches, 100 relays with 80 MB/s each | under 250 ms | no |

## On real processes

`inforce-lab bench steady storm burst --servers 1200 --grants 500000 --seconds 8 --seed 5` ran on an idle machine of 32 cores, with steady clocks and only the nodes' relays. Each build took turns with `cc27b581`, 3 times, and every run is listed. No answer was stale or wrong.

| ms | `cc27b581`, beside the last | `22b8416b` | `c5c61cc3` | target |
| --- | --- | --- | --- | --- |
| steady, median | 32.5, 28.5, 28.5 | 47.1, 47.6, 55.4 | 26.8, 26.3, 25.8 | 12 |
| steady, p99 | 224, 31.5, 31.8 | 95, 90, 102 | 54.7, 31.6, 31.0 | |
| storm, p99 | 99.5, 98.7, 98.0 | 137, 116, 115 | 68.8, 56.8, 56.8 | 40 |
| the slowest burst of 20,000 | 478, 265, 262 | 934, 847, 2,194 | 729, 450, 443 | 120 |
| healthy checks refused in bursts, of 100,000 | 0 | 3,039, 0, 1,515 | 0 | 0 |
| a check's call in the steady run, p99 in µs | 7 | 12 to 15 | 43 to 49 | |
| cores, in all | 20 to 22 | 27 | 24 | no more |

Two changes lie between the last two columns, and were not timed apart. Only the second touches bursts.

- **The least round went from 6 to 18 ms for this fleet.** We expected shorter rounds to shorten waits. But 6 ms saturates one machine, and leases of 31 to 120 ms show that the threads' pacers then drifted apart. A write waits for the slowest.
- **A burst of plain revocations is one entry again.** Staged, it made each cache write every edge twice.

Why bursts and a check's p99 are still worse than before is not known. Nothing has been timed with 9,600 caches, with distant sites or on separate machines.

## Wrong guesses

The simulation found no stale answer. It, the timed tests and `verify` found these in the policy:

| what we did | what happened | now |
| --- | --- | --- |
| Nodes gave empty leases to a relay whose *report* was behind. | A relay that was waiting out one dead cache lost the leases for all its others. | A relay asks for empty ones itself, if it could not use the last. |
| Each of a relay's threads counted its own half of the servers. | A slow server alone on its thread made nothing fall due, and writes waited 1 s. | The threads pool their counts. |
| A relay that lost the nodes granted ever shorter leases, on time. | Its caches moved in the last millisecond. | It says that it is reluctant. |
| Caches returned to a relay as soon as it was ready, and ranked those that had failed by when. | They met a relay without links or ranges. After a shared outage they left a working neighbour for a distant node. | They wait 2 to 4 s, and keep a home that works. |
| A distant cache waited for each grant before it asked again. | At 1 s it noticed a frozen relay too late, and refused. | It asks every 50 ms. |
| A cache without a lease asked only for confirmations, so that a deaf one would collect none. | Those pass the pacer, and a bottleneck made checks wait for over 1 s. | It asks for leases. |
| The first round trip after a thaw counted as distance. | One pause of 3 s lengthened the lease to 100 ms. | One sample replaces no other. |
| A relay or cache gave up only when the last node said that its log was compacted. | If that node died or lagged instead, it waited for ever. | It looks again. |
| A cache moved whenever another relay looked better. | Between two far relays without clocks, it moved faster than either could ask the nodes (seeds 148 and 1774). | A new home has two of its cycles to answer. |

## What has been run

Seeds 0 to 2,999 of the simulation pass in all three scenes, and no run has given a stale answer. A seed now takes about 0.35 s of a core, where it took 0.16 s. No wider search has been made since the tree.
About one seed in 1,000 failed for lack of progress in the last sweeps before that, so other seeds may still do so.

Each mutant of the tree has failed the protocol's tests or the simulation, in a build that switches them on one at a time. Three survived at first, and each got a test in `races.rs`.
