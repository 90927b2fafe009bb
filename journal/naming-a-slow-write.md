# A slow write names its cause

**Decision.** A write's receipt has the time of each phase, and up to 4 servers or relays that it waited for. A relay names its late servers at the end of a request or report that it sends anyway. The node that took the write answers from its own memory.

**Status: stands.**

## The problem

A write that had waited for a frozen server said `fenced: 1`, and afterwards nothing told which server. One that had waited for a server which then caught up said nothing at all. `status` names who delays writes only while they do, which with adaptive leases is about 25 ms.
We had the same trouble ourselves: [the runs on 106 machines](where-the-time-goes.md) could not divide the time before the first server among the client, the queue and the log.

Nodes do not know servers. A relay's report has only counts, and a node's packets are [what limits a large fleet](packets-of-a-node.md). So the names had to come without one packet more.

## The options for names

We built only the last. The others were ruled out by reasoning, and have no figures.

| option | why not |
| --- | --- |
| Survey the relays once a write is slow, as `/v1/changes/follow` does | It adds two messages for each relay just when the nodes are in trouble. The answer comes after the write has ended, and a frozen relay gives none. |
| Note the last holder to leave the book's list of laggards | A frozen server's leases run out one after another, each with a higher floor, so no one step of the vouch need be long. It also means editing the safety rules' code for a diagnosis. |
| Put the names into the vouch | It is exact, since it names what held up the majority. But the busiest message between nodes grows, and every node hears every relay anyway. |
| A message of its own from the relay | It is one more packet for each look. |
| **Look through the book every 10 ms while a position is overdue, and append the names to the next request or report** | |

A holder is late by the same measure that `status` uses: its leases let it answer from before a position that is 12 ms older than the usual wait. That is a round of turns for a server, and for a relay also its cadence. Distance is no excuse, since a distant relay is then the true cause.

A look finds at most 4 holders, and a message carries at most 8 names, of about 15 bytes each. They follow the message in its frame, where a node of 0.3 does not read them, so no version is needed. A relay of 0.3 names nobody, and is named itself.

The node keeps each finding with its time, and does not merge them. Our first design had one entry for each holder, with a range of positions. By that, a relay that is always 15 ms late would have been blamed for every slow write.
A relay is named itself only if it was found late twice and named no server, or stayed late for 60 ms after it last named one.

## The phases

The marks ride on the proposal, so every route has them, and a request that goes to the log twice adds up. The leader's answer ends with how long the batch waited for its turn there. Without that, a follower would count the leader's queue as the commit, and it still does under a leader of 0.3. A staged request's pieces count as its commit.

A quick write pays one allocation, 4 uncontended locks, about 5 readings of the clock, and about 100 bytes in its reply. Only one that waited 10 ms for servers looks for names.

The command line keeps the reason on the receipt's first line. A second line would come and go with the load, and scripts count lines.

## Spans

The spans are made from the finished phases, through `opentelemetry-otlp` over HTTP. That adds 12 crates to a build, two of them older versions of `rand` and `getrandom`. gRPC would add `tonic`. Bridging `tracing`'s spans would have put live spans through the batching of the outbox, where a request has no task of its own.
A setting that the exporter cannot use is a warning and no error: platforms put `OTEL_` variables into every pod, and an upgraded node must still start.

## What we measured

In virtual time, with a site of 2 relays and 20 caches and adaptive leases, we froze each cache in turn, and each one's relay, under both clocks. All 80 writes named the frozen member and nobody else. They waited 26 to 37 ms for a cache, and 33 to 43 for a relay. With nobody frozen, 1,000 writes put no name into any message to the node that we watched.

On real processes, the cluster tests freeze an agent, an agent behind a relay, and a relay, and get the right name through each node. We did not time the cost of a quick write, and have not run this with many relays.

## What it does not do

- A write that fails has no timing, no line and no span.
- A node lists only the writes that it took, and forgets them when it restarts.
- A write that waits for a node's vouch, as after two nodes have restarted, has a long `servers` and no name.
- If a relay is cut off from only the node that took the write, that node cannot name it or its servers.
- The SDKs' typed receipts leave `timing` out, as they do `caches` and `fenced`.
