# Renewing with one node at a time

**Decision.** A cache that asks the nodes for leases directly asks one node at a time, in turn. A write then waits less for a silent cache, and the
cache survives as long a stall as before.

**Status: replaced** by [the lease tree](lease-tree.md). Before that, it had come to apply only to [fixed leases](fixed-leases.md), and to a cache whose feed has gone quiet. Otherwise
[renewals travel with the feed](short-leases.md).

## The problem

In a storm the wait's p99 is what is left of a silent cache's lease. A cache used to renew with every node at once, four times a lease.
If it fell silent just after a renewal, writes waited a whole lease for it. If it stalled just *before* a renewal, it had only 315 ms of its 500 left.
The first case sets the wait and the second sets the refusals, and the 125 ms between them bought nothing.

Leases were also a quarter of all the processor time: with no changes at all, 1,200 agents used 2.6 cores and their nodes 1.6 (one run).

## The options

Both the deadline and a write's wait rest on one lease: the oldest of the freshest majority. Only its age matters. For three nodes and 500 ms, by arithmetic:

| | its age, ms | longest wait | longest stall with no refusal | requests a second |
| --- | --- | --- | --- | --- |
| all nodes at once, every 125 ms | 0 to 125 | 500 | 315 | 24 |
| all at once, every 167 ms | 0 to 167 | 500 | 273 | 18 |
| carried on ranges and reports, about every 70 ms | 0 to 90 | 500 | 350 | none of their own |
| **one node every 62 ms** | 62 to 125 | **438** | 315 | 16 |

The third would save the most processor time, and was our first plan. It was not built: renewing more often makes the storm's p99 *worse*,
and it puts leases behind data, with a second path to fall back on. Asking in turn beats the first row in every column, and needs no new message.

A node that has not answered its last request takes no turn, and the others are asked at once to make up a majority. So when a node falls silent
the age reaches 187 ms once, and a cache whose round trips exceed 62 ms is back at the first row. The feeder is still asked every round, since its reply is how it is judged.

## Measured

`inforce-lab bench steady storm restart-killed --seconds 10`, 1,200 agents on a 32-core virtual machine (AMD EPYC) of their own, three alternating runs. Waits are in ms.

| | all at once (`c1b6728`) | in turn (`4a1e129`) |
| --- | --- | --- |
| storm, p99 | 456, 456, 472 | 404, 418, 433 |
| storm, longest | 503, 506, 525 | 456, 461, 465 |
| 300 servers killed, p99 | 515, 516, 555 | 497, 502, 520 |
| steady, cores of the nodes | 6.1 to 6.5 | 6.1 |
| steady, cores of the agents | 9.1 to 9.7 | 9.6 to 10.1 |

No healthy check was refused in these scenarios. The host withheld 187 processor-seconds from one run on the left and 53 from one on the right.

**A wrong guess: that a third fewer requests would be a third cheaper.** An agent pays for waking, not for sending, and its timer now fires twice as often.
What the nodes save, the agents spend. That tells most with private caches, which wake more often for leases than for ranges: 1,600 of them on six cores, with 2 s leases,
used 3.9 to 4.1 cores where they had used 3.4 to 3.8, and their p99 was 269 to 293 ms where it had been 227 to 245 (one fleet each, two scenarios). Taking a turn while awake for a range might win that back; [we left it](waking.md#not-tried), and halved the timer's wake-ups instead.
