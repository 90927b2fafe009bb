# The packets of a node

**Decision.** Among many relays, a node sends the copies of its small ranges joined and less often, and a relay says ever less to a node that is late. Relays also renew and report less often as there are more of them, and a large site's caches leave slow nodes alone.

**Status: partly replaced.** Relays now renew and report by [one cadence](the-cadence-of-relays.md).

## The problem

[On 106 machines](where-the-time-goes.md), each node exchanged 50,000 packets a second each way with 100 relays, at only 500 writes a second. Its network stack was full at about 80,000, and the log's own messages queued behind the rest. We had guessed that caches' turns were the bottleneck, since they are on one machine.

By reading, a node sent each relay 250 ranges and 140 grants a second. It received their acknowledgements, 140 requests, and about 110 reports. Four in five of the ranges were copies, since every node sends every relay the small ones.

## The options

| option | outcome |
| --- | --- |
| Only a relay's source sends it ranges. | Not tried. A node that its host stalls would hold up a fifth of the relays for 40 ms, and so every write. |
| **The other nodes send their copies every 0.25 ms for each relay beyond 16, and at least every 25 ms.** | Kept. It needs no new message, and small fleets see no change. With 100 relays and a stalled source, the next of four copies comes after about 4 ms. |
| A relay has one message outstanding to a node. | Not tried. A lost packet would then wait for TCP's timer, since no later one reveals the loss. |
| **After three round trips and 2 ms without an answer, each gap is as long as the node is late.** | Kept. It changes nothing while nodes are prompt. A queue that lasts for over 4 s passes for distance, so this alone bounds nothing. |
| **The renewals and the beat follow the number of relays.** | Kept, as part of [the relay's pace](the-relay-sets-the-pace.md). |
| A tree of relays, so that a node talks to one for each site. | Not tried. It halves the packets, and adds a hop and a rule. |

## What each gains

`inforce-lab bench steady --sites 50 --servers 100 --workers 1 --grants 20000 --seconds 10` ran in a network namespace, with 3 nodes on a crowded machine. These are the TCP segments of one node's links, by `ss`, in the three or four busiest spans of 2 s.

| build | in, a second | out |
| --- | --- | --- |
| `58f6dfec`, two runs | 37,000 to 46,000 | 30,000 to 37,000 |
| the relay's first pace, and fewer copies | 33,000 to 36,000 | 27,000 to 29,000 |
| the same, and the gaps | 33,000 to 35,000 | 27,000 to 29,000 |

That first pace kept no regard for the number of relays, so the second row does not separate the two. A second run of it was starved, at 11,000 to 25,000 and a p99 of 779 ms. The gaps gain nothing here, where no node is late. In virtual time, a relay sends at most 15 messages in the 200 ms for which a node hears none.

On separate machines, all the changes together took a node from 65,000 to 97,000 packets a second each way to 43,000 to 57,000, [in one pair of runs](where-the-time-goes.md#after-the-new-loop-at-01947411). The median wait was the same. Relays that trust no clock still send three times as many.
