# The relay's runtime

**Decision.** One crate runs a relay, inside each node and as `inforce relay`. Threads with an epoll of their own give the turns. Whichever thread has a range, a report or a vouch sends it on itself.
Bulk goes in pieces, of which little is under way, and each server gets one share of the bandwidth.

**Status: stands.**

## The problem

The [rules](relay-rules.md) say what a relay may grant. They leave its cost open, and the old feed showed where that lies.
A message and its report took 144 µs, nearly all of it in waking threads and running cold code, where a lean probe took 39 to 54.
A lone write passed through a batcher's thread, a task for each subscriber, a timer of 2 ms that gathered reports, and two more tasks for the gossip.
Two open bugs were in the same code: [one server could take a node's whole link](bugs/one_server_fills_a_nodes_link.md), and [a spent allowance delayed recovery](bugs/spent_allowance_delays_recovery.md).

## Threads

| option | what it costs | verdict |
| --- | --- | --- |
| A task on tokio for each cache, as before | In the probe, 75 µs a message against 54. Each task needs a timer and a lock on the table. | no |
| A thread with an epoll and a table, for a share of the servers | A second way to drive a link, `Wire`. It shares the framing and the limits with the first. | **yes** |
| io_uring | It gained nothing in the probe at 3,600 caches. | no |

Servers are not spread evenly over the threads. The first 32 share one, the next 32 the second, and so on, since each further thread costs a wake-up for every range.
So a relay of 4 servers on 32 cores runs one such thread, and one of 1,000 runs them all.

Links to the nodes stay on tokio, since there are few. Only their sending half is shared, so that any thread can write to the socket without waking the link's task.
A lone write now takes these steps, and none waits for a timer:

| thread | does |
| --- | --- |
| the node's state machine | encodes a small delta, hands the range to its own relay by a call, and rings a thread for turns |
| that thread | writes the range, and later reads the report. If that was the last, it reports to its own node by a call, and writes to the others |
| a node's thread for uplinks | reads the last relay's report, and writes the vouch |
| a node's thread for vouches | releases the write |

**A wrong guess.** The relay in a node first took small ranges from every node, as a separate one does. On a very busy machine that cost 0.18 cores at 500 writes a second, and made the nodes dearer than before the tree. It now asks the others only while its own node lags.

## Bulk

A burst for 1,000 caches is 100 MB. Written at once, it would stand in the network's queue for longer than a lease lasts.

| how to know that a piece has arrived | verdict |
| --- | --- |
| By the cache's next message | Rejected on paper. On busy servers that comes late, and the relay would slow down for a queue that is not there. |
| By a configured speed of the line | A virtual machine does not know it. |
| **By the kernel's count of unacknowledged segments** | It follows any line, and not the cache's CPU. No event announces it, so the thread looks every millisecond while bulk waits. |

A relay keeps 1 MiB under way, and lets 64 KiB wait unsent in each socket, so a grant has at most about one piece ahead of it.
The first version counted a distant cache's bytes in full, which by arithmetic held one at 20 ms to 6 MB a second. Bytes now count only for the 2 ms that a site's own network takes.

## One share for each server

Two earlier rules had failed, because each limited a server that was alone. The new one compares servers with each other: each may send on as many links at a time as the server with the fewest downloads has.
A server that is alone is not limited, two servers of 8 caches both use all 8, and 64 links beside an agent take turns at one lane.

| in virtual time, on 1 Gbit/s | before | now |
| --- | --- | --- |
| a server catches up on 100 MiB beside another's 64 links | 52 s | under 2.5 s |
| 8 caches catch up on 100 MiB each, once broken links have spent the allowance | 17 s | under 5 s |

Equal shares do not keep one connection from filling the line's queue, which had raised the median write to 590 ms when the allowance was simply lifted.
So the allowance stays, but refuses nothing. A server that has spent it may have 512 KiB under way, which is 4 ms at that speed, and is no longer believed to be distant.
A server that is distant, has spent 8 GiB and has no relay near it is therefore slow. The attack has not been repeated on a shaped line.

Lanes first moved by the clock, with a cycle of 200 ms. A link that woke late missed its turn, and each turn refilled a socket's buffer, so on a slow line all 64 links would have been sending at once.
A lane now waits for its link, and a turn lasts 25 ms.

## The window, and the past

A quiet log makes a range for each write, so 10 minutes are 300,000 ranges, mostly headers. The window joins them as they age, and those minutes go in under 200 ranges.

A relay starts at the nodes' present head, and grants at once. Its copy of the state is downloaded in the background, and only snapshots wait for it.
For a cache that is further back, the relay in a node reads that node's window. A separate relay fetches the missing ranges once, and puts them in front of its own.
Passing each such cache through to a node would have sent the same bytes over the site's line once for each server.

## What nodes no longer do

They keep no record of a cache. `status` asks the relays for their lists, and a relay that has missed one such survey is not waited for again until it answers.

## What was measured

Each row is one run, on 32 cores that other work kept at a load of 60 to 170. So the waits are far longer than on a quiet machine, and only the comparisons say something.

| | cc27b581 | with relays |
| --- | --- | --- |
| 3 caches, a lone write at the leader: median | 3.2 ms | 2.9 ms |
| 3 caches, 500 writes a second: median | 3.8 ms | 2.1 ms |
| the nodes' CPU in that run | 1.79 cores | 1.66 |
| of that, the threads for leases, ranges and vouches | 0.41 | 0.34 |
| 300 agents in a storm: median and p99 | 20 and 98 ms | 17 and 66 |

The aim for the nodes' CPU was 0.4 cores. Most of the rest is Raft, the API and the state machine. Sending vouches only to nodes with a waiting write would save perhaps 0.04 cores, and was not built.
In a profile at 400 agents, 57% of the time of the threads for turns was the kernel's.

A site of 8 servers, 85 ms away on a line of 100 Mbit/s, was cut off for 10 minutes at 500 writes a second. All answered again 2.9 s after its return, in a debug build.
