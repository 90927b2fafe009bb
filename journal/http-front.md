# The HTTP API: a burst on one socket, a frozen node, and who may write

**Decision.** The Rust client sends all its writes to a node over one HTTP/2 connection. The HTTP server only establishes who is calling. Whether they
may do what they ask is judged in the log, at the write's own position.

**Status: stands.** A client now finds a frozen node by [probing it](slow-writes.md#leaving-a-frozen-node), and the limits on connections are part of
[one budget for each caller](budgets.md).

## 20,000 writes at once

A write holds its connection until it is in force, and a process may have 20,000 files, of which a node
needs up to 13,000 for caches. A pool of HTTP/1.1 connections would queue a burst behind its own size.
So the client speaks HTTP/2, all on one socket to each node. Nodes serve HTTP/1.1 too.

## Telling a frozen node from a slow write

A write may rightly wait for a whole lease, up to 2 s, and the client should leave a frozen node within
one. A timeout cannot do both. Sending a second copy after a second would be safe under the same id, but
would double the load exactly when a burst makes writes slow. Neither was built. The client pings a node
that has been quiet for 200 ms, and gives it 600 ms: that asks about the node, not about the write.

An attempt that failed in doubt taints the later ones. If the first timed out and the second is told 403,
the outcome is still `unknown`. Only what the log decided about the id settles it.

## Rights are judged in the log

Judging at the door leaves a window as long as the slowest upload. The test holds a body back until its
sender has been dismissed. So the door only says who, and the state machine says whether.

An API token spells out the position that it was issued at. Otherwise a node that lags could not tell a
new token from a wrong one, and would either refuse a good token or let any stranger cost it a barrier.

At first a handler that took a `Caller` looked protected, though that only proves a name, and six new
endpoints were written that way within minutes. A test now walks the OpenAPI document with the token of an
administrator who has no rights.

## What the libraries let through

- Serde reads a tagged enum by first copying the whole object, whatever it holds. A change is therefore
  read as a flat struct, which also makes a stray field an error.
- The `csv` crate's reader (used in 788bb81, replaced in 8ba5795) gave the wrong line after a blank one,
  and accepts an unclosed quote. The strict reader is about 70 lines.
- The first limits counted any request as use of a connection. On a second reading, a stranger could keep
  every place by asking for `/healthz`, and over HTTP/2 could leave 32,768 unread replies in memory. Both
  now have tests.

## Measured

`inforce-lab bench steady hostile --servers 4 --workers 1 --grants 200000 --checks 2000 --seconds 9`, on a
shared machine with a load of about 70 on 32 cores. Each node bears 1,000 stalled connections, a stream of
wrong tokens and a stream of malformed megabytes. No check was refused.

| run | steady p50 / p99 | under attack |
| --- | --- | --- |
| 1 | 4.6 / 12.4 ms | 5.1 / 18.8 ms |
| 2 | 3.8 / 17.9 | 3.3 / 18.2 |
| 3 | 3.5 / 9.4 | 3.2 / 7.9 |

The attack costs the three nodes 0.1 to 0.3 cores and about 80 MiB.
