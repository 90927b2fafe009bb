# Slow writes: a frozen leader, a slow disk and a stray stall

**Decision.** Followers replace a silent leader after 200 ms. A client whose write is slow probes the node, and moves on only if another node answers
and this one does not. The leader counts its replication window in bytes, so a follower with a slow disk is still sent entries.

**Status: stands.** A client now also leaves a node that [says that it is slow](choosing-a-feeder.md), and [retry budgets](retry-budgets.md) keep it
from taking a busy node for a silent one.

Unless it says otherwise, each figure below is from a
debug build on a shared machine at a load of 100 or more on 32 cores, and so is rough.

## A frozen leader

A write sent to a frozen leader waited for the SDKs' timeout of 3 s. Through another node it took 750 to
900 ms, of which 550 to 700 ms were openraft's election timeout.

### Electing sooner

| option | verdict |
| --- | --- |
| shorter timeouts in openraft | Not tried. They are fixed at the start, so they cannot back off. The longest is also the leader's lease, without which it refuses writes |
| each follower campaigns after a shorter silence | Rejected on reading openraft: a lease that a follower drops stays dropped for the term. Two followers that were cut off an hour apart could depose a healthy leader |
| a majority must miss the leader, for 160 ms | The slowest of 400 writes took 250 to 363 ms, in 10 freezes. But a leader that is only busy looks the same |
| **the same for 200 ms, unless the leader completes a handshake** | Other threads than Raft's accept connections, so a burst or a large entry cannot delay the handshake |

A follower counts its own ticks rather than the clock, so a stall of the whole machine blames nobody. A leader
that comes back from a silence of under 550 ms makes the timeout twice that silence, which then halves every 10 s.
A longer silence was a real failure, and teaches nothing. openraft's own timeouts stay as the fallback.

With 12 agents on adaptive leases, at a load of 145 to 183, we froze the leader 40 times and sent 400 writes each time, to the leader or to a follower.
The slowest write took 296 to 500 ms in 32 freezes. **The other 8 missed 500 ms:** 6 took up to 639 ms, and 2 took 1,148 and 1,619 ms. We did not find out
why; the backoff on so starved a machine is one candidate. Each freeze cost exactly one term, and 6 bursts of 200,000 changes cost none.

### Leaving a frozen node

| option | verdict |
| --- | --- |
| send every write again after 250 ms | Doubles the load exactly when the fleet is slow, and enters a rejected request in the audit trail twice |
| the same, within a budget | A frozen node makes 125 writes late at once at 500 a second, and all of them need the second attempt |
| **after 100 ms ask `/healthz`, and move on if only the next node answers within 150 ms** | A slow fleet answers the probe. A client whose own network is slow fails both probes, and stays |

The first attempt is abandoned, and counts as `unknown`, so the existing rule for retries keeps the outcome honest.
Requests over 64 KiB never leave early. Against a socket that never answers, the Python, Go, Node and Java clients
returned after 262, 268, 272 and 325 ms. Against a node that took 800 ms, each waited for that node.

## A slow disk

A follower whose syncs took 800 ms held the writes sent to it for 315 ms at the median. We expected that the
follower applied an entry only after its own sync. It does not. The leader allowed 64 unacknowledged messages,
which 500 writes a second use up in under 130 ms, and then sent the follower nothing until its sync ended.
The window existed to bound memory, so it now counts bytes: 64 MiB, or 16,384 small messages.

| 2,000 writes at 500 a second, ms | p50 | p99 | slowest |
| --- | --- | --- | --- |
| no slow disk (every sync 5 ms) | 21 | 55 | 64 |
| a follower's disk, through that follower, with a window of 64 | 589 | 1,567 | 1,587 |
| a follower's disk, through that follower | 21 | 44 | 60 |
| a follower's disk, through the leader | 19 | 36 | 47 |
| the leader's disk, through the leader | 19 | 38 | 48 |
| the leader's disk, through a follower | 20 | 35 | 49 |

## One steady run in three

One run had a p99 of 277 ms where two others had 32 and 46. **The cause is not proved.** We profiled 6 runs of 1,200
servers, in a release build on a virtual machine of their own. But its host was busy, and every run had a p99 of 391 to 1,135 ms.

- The host took 8 to 12 of the 32 cores over each run, and 9 to 17 during its two slowest writes. A `steal` column in
  `/proc/stat` that is not near zero explains a slow run before anything else does.
- In 2 runs the slowest write came 0.3 s into the warm-up, with 410,000 and 901,000 page faults a second against the usual 55,000.
  By our reading of the code, that is the benchmark's own doing: the first write lets 9,600 workers judge all their waiting answers, and map the history.
  The driver now makes that write 1 s before the warm-up.
- Free memory fell by about 400 MB in 5 of the 6 runs. Part of that is each worker's ring of answers, which touched new pages for
  the fleet's first minute. Workers now touch their rings when they start.
- Not seen among the top entries of any profile: `ss`, the scans of `/proc`, snapshots, checkpoints, and the growth of tables.
  The agents' first checkpoints left 3.9 GB dirty, but that kernel wrote none of it back during a run. One with default settings would, after 30 s.

The two changes to the benchmark have not been measured on a quiet machine.
