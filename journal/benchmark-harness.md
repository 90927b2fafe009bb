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
