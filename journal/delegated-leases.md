# Delegated leases

**Decision.** Every cache holds its leases from the nodes themselves. A tier of relays that grant leases of their own is designed here, and is **not built**.
The hospital's 1,200 agents need none: each agent already holds the leases for its 8 workers.

**Status: replaced by [the rules of a relay](relay-rules.md).** The design below counts the roster at the relay's own position, which gives a stale answer.

The design and the figures come from [the review of a6aca4c](review-of-a6aca4c.md). No model checker or simulation has tried the design, and the figures are
from before [one control loop](one-control-loop.md).

## The problem

Each node grants a lease to every cache, and feeds its share of them. Its work so grows with the fleet. A larger fleet takes longer to serve once round, and
both a write's wait and a lease's length follow that time.

The grantor's lock is not the limit. A micro-benchmark drove one real `Grantor` on one core, and a noisier run was up to 60% slower than this one:

| caches | requests a second | one request, ns | share of the time that the lock is held |
| --- | --- | --- | --- |
| 1,200 | 48,000 | 238 | 3% |
| 4,800 | 96,000 | 230 | 10% |
| 9,600 | 120,000 | 256 | 20% |
| 38,400 | 154,000 | 304 | 77%, or 19% with rarer scans of all the caches |

The limit is packets and bytes. The review *estimated* that 5 nodes need delegation beyond 2,500 caches if leases are to stay under 200 ms, and beyond 30,000
caches for any lease.

## The options

| option | verdict |
| --- | --- |
| More nodes | Every renewal goes to every node. One took 910 bytes with 5 nodes, and 2,880 with 15. With 9,600 caches, 15 nodes took the median wait only from 354 to 285 ms, and the p99 rose. |
| Fewer renewals in each lease | In a model of the feed, 3 renewals instead of 10 raised the direct requests from 900 to 13,000 a second. |
| Relay a renewal to only a majority | It would save an estimated 36% of the bytes with 5 nodes. But when one node failed, its caches would all have to ask directly. |
| **One cache for each server** | [What we do](shared-or-private.md). It divides the number of caches by the number of workers on a server. |
| Delegated leases | The next step, if the servers themselves are too many. |

## The design

A *relay* is a cache towards the nodes, and a grantor towards its *children*, which are ordinary caches. With 100 children each, 300 relays would stand for
30,000 caches. The names in brackets are [the rules](../docs/rules.md) that each point extends.

1. A child's lease ends no later than the relay's own deadline, and its floor is at least the relay's floors. So a child can never answer when the relay could not.
2. The relay reports a position only when every child has reported it, has left, or has run out of lease. A node's vouch for the relay then covers the children (N3).
3. Before the relay leaves (C5), or reports a new roster (R2), it waits until its children's leases have run out.

For example, a write is at position 100, and one child is frozen at 99. The relay goes on reporting 99 until that child's lease ends. The nodes see one cache
that is late, and wait for it as they do today.

## What it would cost

- **Less of each lease is usable.** A cache counts on 88% of a lease, to allow for clocks that run at different speeds. Two levels compound that to 77%.
- **A relay's death reaches all its children.** Writes wait one lease, as for any cache. But 100 caches must find another relay within the grace period, which is now 1 s, or refuse.
- **A relay must be trusted.** A stolen server can make only itself stale. A stolen relay could make all its children stale.
- **The safety argument gains a level**, which would need a model check, and a place in the simulation and in the outside checker.
