# The cadence of relays

**Decision.** The nodes name a cadence of 83 µs for each relay that has caches. A relay sends each node one message in that time, which is its report, its renewal and the round of all its waiting checks. [The policy](../docs/policy.md#turns) has the rule, as P5.

**Status: stands.** It replaces the two rules of [a node's packets](packets-of-a-node.md) by which renewals and the beat followed the number of relays. **Its gain has been counted in virtual time only.**

## The problem

[On 106 machines](where-the-time-goes.md) with default settings, a write took 200 ms to reach its first server, and as long again to be acknowledged. A relay that trusts no clock began a round every millisecond while any check waited, and each node had 126,000 to 172,000 packets a second each way. With only 30 relays it still had 40,000 to 60,000.

## The limit

A node must hear each relay's report before it vouches, and TCP acknowledges that with a packet. So a report costs two packets, and a request with its grant costs the same two. At 12,000 such pairs a second, 100 relays can each speak every 8.3 ms. That is then the most that is added to a write, and to a check that needs a round.
Ranges come on top: by reading, about 9,000 a second and their acknowledgements, however many changes they hold.

## The options

| option | verdict |
| --- | --- |
| Each relay guesses the number of relays from its share of the caches | It needs no new message. But one of 3 relays that has 1 cache in 100 would be slow for nothing. |
| Rounds keep to the fleet's beat | The beat also follows the caches, so 250 servers behind 3 relays would have rounds of 3 ms. |
| A relay asks and reports to only 3 nodes of 5 | It saves two fifths. But every stall of one of the three then costs a timeout and a round trip, out of 10 ms of slack. Not built. |
| Delay the acknowledgements of ranges, by `TCP_QUICKACK` | At 250 ranges a second, the 40 ms of a delayed one are about a whole initial window. Not built. |
| **The nodes name one cadence for all that a relay says** | Kept. It travels in a new form of the grant, so a relay of 0.3 goes on as before. Up to 12 relays have none. |

A relay may be one message ahead, and renews only every one and a half cadences while it has nothing to say. So a lone write's report goes at once.

## What it gains

These are in virtual time, with relays 2 ms from 3 nodes, one cache each, 500 writes a second, and checks that need rounds without pause. They count messages, and no acknowledgements. Times are the longest, in ms.

| relays, clock | messages a second to a node: before | after | a round: before | after | a write: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 100, none | 53,620 | 13,015 | 2.2 | 10.6 | 16.2 | 10.5 |
| 150, none | 80,600 | 13,515 | 2.2 | 14.2 | 16.2 | 14.6 |
| 100, steady | 12,120 | 13,015 | 0.2 | 0.2 | 16.2 | 10.5 |
| 150, steady | 18,350 | 13,515 | 0.2 | 0.2 | 16.2 | 14.5 |

Nothing queues there, so the table shows the price of a round and not the 200 ms that are saved. Our first draft also kept the beat no shorter than the cadence, and a write then waited for two of those.

**One machine could not show the gain.** With 100 relays and no clock, its cores gave way at 15,000 packets a second for each node, with the cadence and without. With steady clocks a node had 21,000 in and 18,000 out before, and 19,000 each way after, at 500 changes a second and at 5,000. [The runs](runs/cadence-and-crowds.md) also show a cost: with the beat no longer tied to the relays, 200 agents that share a machine took 11.4 cores for 8.3, and waited longer.

## A stalled relay

On 35 machines, a starved machine's caches left its relay because a lease was overdue, and came back because they "preferred" it, dozens of times on one machine in 12 s. Such a machine's network is slow too. We take it that the site's other relays seemed over 5 ms further away, and distance ranks above past failures. Writes then waited out that relay's lease, which is about twice a cache's.

[A trial](attempts/stalled-relays.patch) in virtual time has 12 machines of a relay and 48 caches. Three lose 60% of each core in stalls of 25 ms on average, and their packets take 2 ms longer. Each row is one run of 8 s.

| variant | a write's p50/p99 | moves | caches at the three bad relays |
| --- | --- | --- | --- |
| before | 46/77 | 3,401 | 96 |
| **within a site, 20 ms count as near** | 33/65 | 164 | 1 |
| a relay that often wakes late is reluctant, alone | 46/77 | 3,381 | 96 |
| both | 33/54 | 115 | 0 |
| the bold row, and a node's lease demands every small range | 32/60 | 164 | 1 |
| the bold row, and the least slack for all | 33/61 | 166 | 1 |

With another seed the fourth row gained only 3 ms over the second. On a machine that is full, it would make every relay reluctant by turns, so we left it out.

Where every core loses a quarter of its time, in stalls of 12 ms, leases are 89 ms and a write waits 89/163. Shorter slack buys little there:

| slack | a write's p50/p99 | checks that waited on the usual machines, % | moves |
| --- | --- | --- | --- |
| **1.5 times the worst delay** | 89/163 | 0.05 | 428 |
| once | 73/142 | 0.3 | 1,397 |
| a delay counts as 20 ms at most | 63/143 | 1.1 | 3,216 |
| the least | 48/112 | 5.9 | 5,279 |

**A wrong guess.** Leases of 114 ms beside a median of 33 suggested that a starved relay lengthens its own rounds. We tried to bound that by the fleet's beat, but could not make the trial's relays do it, so that has no evidence.
What did gain, about a seventh of the wait behind a slow line, is that a relay sheds caches to a calm one from 1.5 times its round. It used to keep them up to rounds of 48 ms.

## Crowds

**Rounds kept a crowd full.** A cache whose checks need rounds asked again as soon as it was answered, and those turns go out of order. So a longer beat relieved nothing, and only grew. Here 400 such caches share a relay's line. Each cell has the longest write and the longest round.

| a turn out of order waits, from a round of 20 ms on | 40 µs a message | 100 | 250 |
| --- | --- | --- | --- |
| not at all | 75; 54 | 197; 150 | 825; 416 |
| for half of the excess, since the last such turn | 81; 54 | 204; 150 | 825; 416 |
| for twice the excess, since the last such turn | 43; 54 | 113; 150 | 465; 400 |
| **for twice the excess, since any turn** | 41; 54 | 80; 150 | 194; 374 |

**A long lease was on record for a round too long.** A cache counts it from its request (T7), and the relay waited from its reply. For a lease of 797 ms, a write waited 248 ms beyond the cache's deadline, and now waits 101. The cache counts exactly what it did.

## Targets that are not met

| target | what stops it |
| --- | --- |
| 9,600 private caches: a storm's p99 at 0.6, and no refusal | The p99 is one lease, and that follows a round of up to 250 ms. A cache's profile is flat: 1.7 ms of CPU time a second, with no function of ours above 6%. That is 16 of 32 cores before any check or relay. **On a host that withheld 2 cores, [the fleet collapsed](bugs/private_caches_collapse.md).** |
| the cores of nodes and agents at 0.75 | They took 10.7 in a storm, where 0.3 took 14.7 on another day. A spread of 17 ms takes 9.9, and adds 8 ms to the p99, so we kept 14. |
| a check's p99 from due in a burst at a quarter | It is 25 ms. The caches apply 24 million changes in 1.2 s, which by estimate takes every core, so workers queue behind agents. The longest slices for agents gave 11 ms, and made bursts half as long again, and every other wait longer. |
| 1,220 lines and 26 constants | The policy is about 70 lines longer. See below. |

We turned off 14 rules, one at a time. The protocol's tests, less the slowest three, failed without 5: sparing relays that are both short of leases, spreading turns by the queue, the limit for servers that hold writes up, rarer renewals of long leases, and the spares of very distant caches.
Of the other 9, four have shown a gain. Waiting out a passing reluctance halves the moves, and waiting for proof that another relay is quicker halves the checks that wait. Shedding caches takes a third off the wait behind a slow line, and now has a test. The rest after a slow answer has [its figures](the-relay-sets-the-pace.md#relays-that-are-short-of-cpu-time) from the simulation.
The other five are the budget, asking far relays together, the rests in a crowd, slack for queueing and the beat's hysteresis. No test of the protocol's holds them. Most guard against overload on real cores, which virtual time does not have, and together they are under 100 lines. So none was deleted.
