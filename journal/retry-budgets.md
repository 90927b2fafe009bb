# Retry budgets: a client must not add to an overload

**Decision.** Every client keeps at most 1,024 writes in flight, pays for each retry from a budget of tokens, and counts any
reply as a sign of life. A node answers `/healthz` on a thread of its own. [The SDKs' page](../docs/sdks.md#writing) has the rules.

**Status: stands.** One client no longer sends a burst's writes twice. **Two targets are missed:** in Go and Node a whole burst at once is up to a tenth slower
than 500 at a time, by the medians, and a single write costs the nodes more CPU than at b708eb6.

We measured every figure here, unless it says otherwise, on 32 shared cores at a load of 55 to 135. Times varied by a factor of 3 from one run to the
next, so they show only large differences. The counts are firmer.

## The problem

[The review of a6aca4c](review-of-a6aca4c.md) sent 20,000 single revocations at once. The Go SDK took 13.3 s and sent 332 of them twice. There were five causes.

| cause | remedy |
| --- | --- |
| Outside Rust, each write had a connection and a probe of its own, and Go kept only 2 idle connections. | One window, one pool and one probe for the whole client. |
| Outside Rust, a failed probe condemned a node that was answering other writes, and so did an attempt's timeout. | Any reply keeps the node alive, and starts the timeouts again. |
| In Rust, an HTTP/2 ping had 600 ms, and queued behind the writes. | Small writes have their own connection, whose ping has 3 s. |
| A client that stalled ran out its own probe's timer. | The timer counts 10 ticks, and a stall uses one. We did not measure this alone. |
| A probe waited in the node's queue of tasks. | A new connection stays on the accepting thread until it asks for more than a probe. |

Our first guess was that the last cause mattered most. On 4 cores it hardly did: an outside probe waited at most 96 ms without the remedy, and a fifth or more of
64 clients' writes still moved with it, mostly because of the ping. With the whole cluster on 1 core, it earned its place:

| 64 clients, 3 runs | the slowest probe, ms | the burst, s |
| --- | --- | --- |
| probes in the common queue | 1,923, 2,519, 3,348 | 8.1, 6.5, 10.8 |
| probes on the accepting thread | 60, 53, 413 | 3.3, 4.3, 4.8 |

The price is that one thread does all the HTTP port's TLS handshakes. We have not measured that under a flood of handshakes.

## The budget

These options were weighed on paper, and only the last was built.

| option | verdict |
| --- | --- |
| gRPC's throttle: 10 tokens, and each failure takes one | A killed node fails 500 writes at once, and the sixth could not be retried. |
| A token each time that the client changes nodes | One token would send a whole window again. |
| A token for each retry, refilled by a tenth of the successes and 100 a second | After an outage, a window's backlog would take about 9 s to drain. |
| **The same, and a write that waited for its token earns 4** | The backlog drains in a few round trips, but only once retries succeed. |

Unlike gRPC's, a write without a token waits and does not fail, because a revocation must get through. The console has no budget: it carries one write at a time,
and pauses for 1 s between attempts.

A client keeps to one node, so a slow node would set the wait of all its writes. Timing every node from the client would need probes at all times. A node already knows that it is slow,
so it says so in a header, which costs each client 2 lines. Only stand-ins test the clients' side of that, and we have not measured its effect.

## A burst through each client

`cargo xtask bursts` runs 3 nodes and 8 servers on 4 cores. The two builds took turns, each with its own clients. A write that is sent twice either takes an *extra entry*
of the log, or has *moved* to another node. The nodes' own entries count as extra too.

| client | shape | seconds | at a6aca4c | most extra entries and moved | at a6aca4c |
| --- | --- | --- | --- | --- | --- |
| Go | at once | 3.0, 3.4, 2.8 | 5.3, 9.4, 9.3 | 0, 0 | 5,769, 19,140 |
| Go | 500 at a time | 4.2, 2.7, 2.9 | 5.2, 2.9, 5.1 | 0, 0 | 34, 14,642 |
| Rust | at once | 6.2, 4.5, 3.7 | 2.6, 3.2, 2.3 | 1, 0 | 1, 0 |
| Rust | 500 at a time | 5.8, 4.4, 2.0 | 3.1, 3.7, 4.1 | 0, 0 | 0, 0 |
| Rust | 64 clients at once | 3.4, 3.0, 1.2 | 6.7, 1.8, 1.8 | 145, 461 | 2,584, 15,988 |
| Node | at once | **13.8, 11.4, 20.8** | all writes failed twice, and the third run passed 60 s | 1, 0 | |
| Node | 500 at a time | 6.8, 7.3 | 52.7, 53.5 | 1, 0 | 347, 13,086 |

Node's one thread is the limit. Its queue of waiting writes took 6% of the time, and is now a linked list. Three more runs then took 13.3, 8.6 and 9.1 s at once,
against 3.6, 13.1 and 6.9.

The machine's load then fell to between 15 and 25, and we measured again. No write of the new clients moved, and no burst had more than 1 extra entry.

| client | at once, s | 500 at a time, s | at once at a6aca4c, s | extra entries at a6aca4c |
| --- | --- | --- | --- | --- |
| Go | 2.3, 2.0, 1.7 | 1.8, 1.6, 2.1 | 3.2, 2.7, 4.1 | 1,214, 1,514, 2,932 |
| Rust | 1.4, 1.3, 1.2 | 3.2, 1.6, 1.4 | 1.2, 1.8, 3.1 | 0, 6,012, 27,620 |
| Node | 3.4, 3.5, 3.9 | 3.2, 3.2, 3.8 | not run again | |

With the leader frozen and first in the list, the last of 500 writes returned after these times, in ms. They include the election, and 500 new connections in Go and Node.

| client | now | a6aca4c's client, on the same nodes |
| --- | --- | --- |
| Go | 770, 809, 653 | 3,295, 757, 3,115 |
| Node | 933, 786, 822 | 6,805, 5,450, 3,708 |
| Rust | 590, 580, 577 | 694, 615, 491 |

A single write took 302 to 612 ms, against 358 to 591.

## What a single write costs the nodes

The target was no more CPU than at b708eb6, and **it is missed by 36 to 45%** at the lower load: 3.46, 3.52 and 3.59 s, against 2.38, 2.56 and 2.64.
At the higher load the miss was larger. These are the CPU-milliseconds of all 3 nodes for 20,000 revocations
through the same Rust client, each the median of 3 runs in turn.

| threads | now | a6aca4c | b708eb6 |
| --- | --- | --- | --- |
| HTTP | 1,283 | 1,178 | 958 |
| the state machine, with receipts | 1,008 | 1,005 | 450 |
| Raft | 624 | 558 | 469 |
| vouches | 475 | 331 | 271 |
| feeds | 287 | 207 | 110 |
| all | 4,218 | 3,806 | 2,770 |

At that load the benchmark's own runs gave 4.5, 4.1 and 4.3 s, against 2.4, 2.7 and 2.1 at b708eb6. The profile is flat. The kernel takes 28%, and allocating and copying 19%, of which no caller has more than 1.4%.
Receipts take about 8%.

| attempt | result |
| --- | --- |
| Hold proposals for 3 or 8 ms in a burst, so that they commit together (1ecfd82e) | No gain: 3.6 and 3.5 s with 3 ms, 3.8 and 3.4 with 8, and 3.6 and 3.4 without. On a loaded machine, batches are that far apart already. |
| Allocate less for the wall clock and for the log's records | Kept. They took 2% of the profile, which is less than we can measure. |
| Settle a plain revocation's receipt by one check of the new state | Not built. It could save 8% at most, for a second way to work out a verdict. |

## 20,000 revocations in one request

[These became slower](seeks.md#what-is-missed) after a6aca4c, so we profiled them too. For each burst, the 3 state machines took 84 and 86 ms against 78 and 78, and the receipts took 121 and 94
against 110 and 93. No function stood out, and we changed nothing.

## The rules in full, as built

| situation | what the client does |
| --- | --- |
| More than 1,024 writes are under way. | The rest queue in the client, in order. A write whose time runs out in the queue fails as `overloaded`, and is not applied. |
| A node has answered nothing for 100 ms, and a write has waited that long. | It sends one probe to the node's `/healthz`, on a separate connection. The node answers probes ahead of its other work. |
| The node answers the probe, or any write, within 150 ms. | It goes on waiting, so a node that is merely busy does not get the same write twice. |
| The node answers nothing, but another node answers a probe. | It treats the node as silent, and sends each of its writes of up to 64 KiB to the next node. That happens about 250 ms after the node froze. The other node has 150 ms to answer, and in Java and Python about 1.4 s. |
| The node has answered no write for 3 s, or has not answered this write for 12 s. A healthy write takes at most 2 s. | It sends the write to the next node, and waits longer in each round. Rust and C instead send HTTP/2 pings, and leave a node that does not answer them. They notice that within 3 s during a small write, and within 1 s during a request that is no write. |
| A write of over 64 KiB has no reply yet, and may still be on its way over a slow link. | It probes the node once a second, and each answer starts the 3 s again. That goes on for 1 s for each 64 KiB, which is the slowest upload that a node accepts. In Rust and C it goes on until the timeout. |
| A reply has the header `inforce-slow`, because the node knows that it is much slower than the others. | It sends later writes to the next node. |
| A write has to be sent again, for any reason. | It takes a token from the retry budget. If there is none, a failed write waits for one, and a write at a silent node stays there. |

The **retry budget** holds 2,048 tokens. It gains 100 a second, and 1 for every 10 writes that succeed. A write that had to wait for a token earns 4 when it succeeds, so a backlog drains quickly after an outage.
For example, if every node refuses 500 writes, each is retried about 4 times straight away. After that, the client makes 100 retries a second in all.

In C, calls that overlap share one client if their `inforce_admin` has the same URLs, token, authorities and timeout.
In Python, one background thread carries all of a process's writes. Each takes a connection, so at most half as many are under way as the process may have open files. Under gevent and eventlet too, that is a thread of the system's, and a greenlet polls for its result, which can make a call last a quarter longer.

## Fine points of release 0.4

- **Python** sends no more writes at once than half of the process's limit on open files.
- **Retries.** The client moves writes of up to 64 KiB away from a frozen node. It makes up to 2,048 retries at once, and then about 100 a second. It starts no retry that has too little time left to finish. A failure gives the last refusal of any node.
- **The outcome.** If you give your own `id`, you may have sent it before. The client then says *not applied* only if no attempt can have applied, as when a safeguard refuses the request.
