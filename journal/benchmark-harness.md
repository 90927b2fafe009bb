# Verifying two million checks a second without becoming the load

**Decision.** The benchmark verifies every answer. The load announces acknowledged changes and their positions in a mapped file, and each worker
judges its own answers against that file.

**Status: stands.**

**The problem.** The benchmark must judge every answer of 9,600 worker processes, on the same 32 cores as the fleet that
it measures, with 20,000 open files in the driver. All figures here were measured, on a machine that was oversubscribed
one to three times by other work.

## How a worker learns the truth

| option | verdict |
| --- | --- |
| Workers log answers, and the driver judges afterwards | Not built: 40 million records for each 20 s, and a pipe or a file a worker. |
| Check only the position against the last acknowledgement | Not built: a cache that reports a position and loses its change would pass. |
| Announce a change before it is sent, and excuse checks that overlap it | Used for OpenFGA, which has no positions. It leaves unjudged exactly the checks nearest to a change, and across machines the announcement can arrive after the change. |
| Announce only acknowledged changes, with their positions, in a mapped file | Chosen. |

An answer may come from a position that is not acknowledged yet. So the load also announces a *settled* position: a request
lands above all that was acknowledged when it left, so the oldest request in flight bounds what can still be missing. A worker
keeps each answer until its position is settled, and then looks up the truth at that position. Nothing is ambiguous, nothing depends
on a clock, and the same news sent over TCP serves other machines.

**A wrong guess.** The waiting answers were first kept in the worker's own memory, as they wait only some milliseconds. But a worker
judges once a tick, so each killed private cache took a whole batch with it: 504 unverified answers from 24 workers, and the last ones before a
crash are those one most wants to see. They are now in the mapped file too, and the successor judges them.

## What a worker costs

[The design study](design-study.md#the-bare-work) allowed 2 cores for the checks. The first run used what would be 14. With 400 workers and 83,000
checks a second, one run each:

| tick | 25 ms | 50 ms | 100 ms | 200 ms | 400 ms |
| --- | --- | --- | --- | --- | --- |
| cores | 0.87 | 0.56 | 0.39 | 0.30 | 0.23 |
| scaled to 9,600 workers | 21 | 13 | 9.4 | 7.2 | 5.5 |

That is about 42 µs a wake and 2.4 µs a check. A worker that has slept finds every cache cold, which is probably also why a check's
p99 is 10 µs here and 3 µs in a tight loop. So checks fall due in batches, 200 ms apart by default. This does not thin out
the probing: the ticks are spread, and 48,000 workers wake each second. It does flatter the latency from due, compared with
an application that wakes for every request, and the report says so by naming the tick.

In a profile at 50 ms, drawing and spelling a question and looking up its truth were about a fifth of a worker's time. They were left alone: the worker
is part of the build that is measured, so a leaner one would hand later builds about a core that the baseline does not get.

The first attempt at this table showed 0.00 cores at 400 ms. `/proc` counts in steps of 10 ms, and no worker had used that much.
The driver now reads each process's CPU clock.

## Smaller choices

- **Faults hit the agent, not its workers.** Freezing a whole server would stop the very checks that must be refused.
- **Only servers that will be cut off go through a proxy.** The faults come from the seed, so they are known at the start.
- **`slow` reports its first 6 s apart.** At first it did not, and gave a p99 of 438 ms in a run of 6 s: every slow server's first
  lapse costs a lease, and no rule can foresee it. Both figures are printed.
- **Bytes are counted on the connections that nodes accepted**, which leaves out the leader's replication, and anything else on loopback.

## The method in detail, as of release 0.4

[The manual](../docs/benchmark.md) says how to run the benchmark. This section has the rest of its method.

With more than 1,200 caches, the benchmark raises the priority of nodes and relays if it may, since in production they have machines of their own.

### Figures of faults

| figure | meaning |
| --- | --- |
| worst wait at a silence or a crash | For each failure, the longest wait of a change that fell due from 50 ms before it until 500 ms after. A freeze or a cut is a silence. |
| back | The longest that a server kept checks refused or waiting after its fault had ended. |
| onset | The first seconds beside a slow server or node, whose waits are reported apart. |
| usual again | The first second after a fault whose median and p99 are within 1.5 and 2 times those before it. |
| bytes | All that the nodes sent to relays and caches, by the kernel's count. |

### Stalls and lost cores

    inforce-lab bench steady --stalls hosts --servers 128 --workers 4 --tick 50ms --checks 10240 --sites 4 --relays 4
    inforce-lab bench cores-taken --servers 1200 --grants 500000

`--stalls hosts` treats each relay, with an equal share of the servers and their workers, as one virtual machine on a busy host. Three machines in eight are *bad*: they are stopped for 35% of the time, in random stalls that average 25 ms. The others lose 3%, in stalls of 5 ms. The nodes run freely.
The bad hosts' calls are reported apart, and `check_call_ms` covers only the others. With `--stalls relays` only the relays stall, so it covers every server. A stalled server counts as healthy.

In `cores-taken`, busy loops of the highest priority take half of the benchmark's cores for 3 s. Their time counts as the driver's.

### The trace

With `--trace`, a thread on each machine reads every server's position twice a millisecond. The report then follows each write: to the first healthy server that showed it, to half of them, nine in ten and the last, and to its reply.
It puts the tail, after nine in ten, down to a stalled machine, a late server, a failure, a healthy server that was waited out, or the reports. It also says how the machines spent their time, and which were last most often. The lines `receipts` give the median of each phase that the nodes reported, and whom they named most often.

Across machines, only `--trace` compares clocks, by UDP on the load's port. The run goes on if it loses a machine of servers, and the report names that machine. Its unfinished scenarios are left out of the checks, but the waits include what its loss cost.

### The benchmark of writes

`inforce-lab bench writes` starts 3 nodes and 3 servers for each case. The client shares their cores, and speaks HTTP/2 to the leader.
Beside a large request, a small write is sent every 2 ms and a grant expires every 20 ms. An expiry counts until every server denies.

These cases run only if you name them:

| case | what it measures |
| --- | --- |
| `import`, `import-tuples` | `inforce import`, and the bytes that a node and an agent write for it. |
| `impatient` | 20,000 single revocations, sent at once to all nodes. A client gives a node 250 ms (`--patience`), and then sends the same id to the next. Its patience doubles once it has tried them all. |
| `peak` | After an import, 5,000 writes a second in an open loop to all nodes, on subjects drawn by Zipf's law. It reports the bytes written, and the waits when the leader is killed and when it returns. Then it times the starts of a node and of agents. |
| `scim` | An identity provider creates 200,000 users, lists them all, and deactivates a tenth. |

The last three check each write on up to 3 servers as soon as it is acknowledged. Such a check waits for no lease, and is counted apart if it finds none.

`inforce-lab bench rejoin` imports 60 million grants, and then sends 5,000 requests a second for 70 minutes. It fails if a follower that it kills and restarts does not catch up.

### The benchmarks of questions, holds and models

`inforce-lab bench reads` asks about a resource that 500,000 people hold, by grants and again in a store of 2.5 million tuples.

`inforce-lab bench holds` sends 500 writes a second, first without holds and then with 10,000 on each of 3 servers. The writes take no hold away, but change the records on which the holds rest. Then it suspends a group that has 20 sessions on each of 100 servers.

`inforce-lab bench models grants direct hospital github gdrive` needs 76 GB. Each dataset gets a cluster with 60 million new and uneven tuples, and the clusters take 3 turns each. Objects are drawn evenly, so nearly every check misses the CPU's caches.
With `--openfga`, that server gets the same models, tuples and deletions, and 1% of the checks, one at a time. So does an agent, over HTTP.
