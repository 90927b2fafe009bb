# Starting after a power cut

**Decision.** A node grants no lease until it has loaded its state, because a lease is useless to a cache that cannot be fed. We made the start
shorter instead: a snapshot holds more, its parts load side by side, and the log to replay is bounded in entries, bytes and CPU time.

**Status: stands.** With 60 million grants and the longest log, checks still missed their target of 4 s when last measured.

Every second that a node spends starting is a second without charts. At 60 million grants, checks were back 7.3 s after the processes had started, on a quiet machine.
The target is 4 s with the longest log, and the usual wait 2 s later. `inforce-lab bench power-cut` measures both.

## Granting leases without the ledger: rejected

A grantor needs only the history, the roster and a read index, and those load in milliseconds. But a lease is of no use until its cache has applied the floor, which is at least the read index (N2, N4).
A checkpoint is minutes behind that, so every cache needs ranges, and a range is in ids, which only the ledger can give. A lower floor is not allowed, since the node has forgotten its vouches.
Nodes could write every range to disk and feed from there, but the file could not be trusted past its last sync, and a second log to sync would slow every write.
Writes would wait for the ledger in any case. So no rule changed, and the start was made shorter instead.

## Where the time went

Measured with `perf` and timers on a machine that was busy with other work, so the figures are rough.

| step | took | now |
| --- | --- | --- |
| counting each name's mentions, over 60 million edges | 2.4 s, and over 4 s when other processes took the CPU's caches | a snapshot holds the counts. Taking one copies 4 bytes a name |
| reading and indexing the idempotency keys | 0.7 s for 750,000 | tables are sized once, on a thread beside the index's load |
| loading the index | 1.3 s | the same |
| loading the reverse index | 0.9 s | on a thread, during the replay |
| replaying the log | 250,000 entries or 256 MiB, 64 entries at a time | 125,000 entries or 32 MiB, 1 MiB at a time |
| waiting for a leader that cannot exist | up to 0.7 s | a node begins with a pre-vote |

The shorter log doubles the snapshots at 500 changes a second, and an import writes up to 8 times as many.
A snapshot of `b708eb6` lacked the counts, so the start after that upgrade, [since withdrawn](versions.md#withdrawing-the-first-upgrade), was still slow.

## Two things that the benchmark found

**A cut soon after a snapshot made servers download the state.** A node's ranges began at its snapshot, and checkpoints from before that were useless.
A node now saves its last 32 MiB of ranges with each snapshot. They are in a file of their own, because a snapshot is also a backup, and must outlive the wire's format.

**Writes waited for the slowest node.** We had blamed a backlog of retries, but the thousands of writes that queue during a cut of 5 s are through within about 0.3 s of the first checks.
In one run, a majority served after 6 s and writes waited until 14 s: a node that was still loading held each of them for 5 s. Now it holds them for 250 ms.

## Figures

One run of the old build and two of the new, with 5 nodes, 2 servers, 60 million grants, 1.8 million idempotency keys and a cut of 5 s, on tmpfs.
Other work kept the machine's load at 65 to 110 on 32 cores, and identical nodes differed by up to 2 s. Seconds from the start of the processes:

| the log at the cut | `b708eb6`: checks | usual wait | now: checks | usual wait |
| --- | --- | --- | --- | --- |
| longest, of single changes | 7.1 | 9.1 | 4.4, 4.7 | 4.4, 4.5 |
| longest, of requests of 20,000 changes | 21.1 | 22.5 | 5.3, 5.4 | 5.1, 5.4 |
| just after a snapshot | 10.1, with a download | 10.0 | 4.3, 3.5 | 4.3, 3.6 |

So on that machine the usual wait met its target, and the checks missed theirs. Under heavier load, `b708eb6` took 13 to 41 s, and this build 4.1 to 7.7 s.
The next step would be to load the snapshot while the log is read and repaired, which takes 0.6 s.

The page cache survives these cuts. After a real one, a node first reads 0.6 GB from its disk, and an agent 0.3 GB.
An agent loads its checkpoint at a low priority. With the machine's load above 100, that 1.1 s of CPU took up to 13 s.

## A mixed log

The figures above are for logs of grants. A log that also has suspensions, roles, parents and tuples replayed far more slowly: 4.6 s for 44,000 entries at a load of 60 to 75,
though the state machine's thread ran for only 1.1 s. We first blamed the pins of waiting receipts, which every write scanned. That was 12% of one profile, and mending it changed no start.
The rest was waiting: the replay started 3,000 threads, each to pin the reverse index for one receipt, and a `define_role` or a `set_parent` then waited for the last of them to get a core.
A backlog of up to 256 edges is now applied in place. That log then took 0.6 and 0.65 s, against 1.6 and 2.4 s in alternate runs, at a load of about 80.
The longest log has nearly 3 times as many entries, and has not been timed with such a mix.

## On 8 cores

`inforce-lab bench power-cut` on 8 cores, which the 5 nodes and 2 agents share. Checks, and in brackets the usual wait, in seconds. The host stole up to 3 cores at times, more often from `b708eb6`.

| the log at the cut | `b708eb6` | `ef86f0f`, 3 runs |
| --- | --- | --- |
| longest, of single changes | 11.1 (9.8) | 5.1, 4.8, 5.0 (4.6 to 4.8) |
| longest, of requests of 20,000 changes | 17.6 (17.6) | 5.4, 5.7, 5.7 (5.4 to 5.6) |
| just after a snapshot | 10.8 (9.7) | 2.5, 2.6, 3.5 (2.3 to 3.6) |

**Checks miss their 4 s with the longest log.** Writes are back with the checks, so they meet theirs. The replay is about half of the time.

## Real power loss

We had left checkpoints and saved ranges unsynced, since losing one only costs a download. But a power cut hits every machine at once. On separate machines, whose disks dropped
the unsynced writes of the last minute or so, the servers came back with torn checkpoints or none. A checkpoint is written every few minutes, so a good part of a fleet could download 0.3 GB each, and all of it
if the cut followed a snapshot. Both files are now synced, on threads that nothing waits for. A killed process keeps the page cache, so no earlier test could have seen this.
The sync may cost a little where 200 agents share the nodes' disk. In 6 pairs of runs the steady p99 was 51 to 111 ms with it and 38 to 86 without, and it lost 4 pairs. With `restart-empty` it lost 3.

Then 5 nodes of 4 cores and 2 servers lost power with 60 million grants, 500,000 idempotency keys and empty page caches, under 100 writes a second. The logs held 125,000 to 205,000 entries, which is more than a node keeps.
In 3 cuts checks were back after 5.7, 5.5 and 4.8 s, and writes 0.2 to 0.5 s sooner; no server downloaded. So cores of its own do not bring a node under 4 s: it reads its log for up to 1 s, and then loads and replays for about 3 to 4 s.

## Bounding the replay's work

**A node also takes a snapshot once heavy entries have cost it 0.3 to 1 s of CPU time.** The [third outside checker](runs/fault-test-runs.md#by-a-third-checker-after-tombstones-budgets-and-large-removals) had found servers refusing for up to 6.4 s
after a power cut, with a small state. Its log was under 32 MiB, but held large grants with short names, and removals and expiries of a few bytes each that undid them. The profile of a replay had no hot spot:
42% was the state machine, 23% receipts and 21% the audit trail. So the replay had to be shorter.

| measure of the work | verdict |
| --- | --- |
| Edges changed | Not built. It misses whatever is slow and changes little, such as a refused request. |
| Elapsed time | Not built. A starved node would write more snapshots, and starve further. |
| CPU time, with a fixed limit of 1 s (294132bb) | It left no slack: see the table below. |
| **CPU time, up to what the last snapshot took, from 0.3 to 1 s** | Chosen. A small state is cheap to write often, and a large one is not. Batches under 2 ms do not count, so single changes cause no more snapshots than before. |

These are runs of that checker's driver with 5 nodes, on a tmpfs and on 8 cores that other work also used, at a load average of 50 to 120 on 32. The short runs have only its 3 faults that kill every process. Seconds until all were ready:

| build | run | after those 3 faults | the checker's verdict |
| --- | --- | --- | --- |
| 9aaba77 | short | 10.2, 3.6, 10.5 | **failed** promise 18 |
| a limit of 1 s | short | 2.9, 5.1, 3.5 | **failed** promise 18 by 0.1 s, and 1 expiry was 1.2 s late |
| the chosen rule | whole | 2.1, 2.4, 2.1 | promise 18 held. But it **failed** on 6 writes that waited about 2.5 s behind one request of 120,000 grants, and on an expiry that was 1.4 s late |
| the same | whole | 2.0, 3.3, 3.3 | passed |

The cause of the third run's failure is not proved. The other 13 requests of that size took 0.5 to 1.4 s. During this one, the checker's own readers ran at half their rate, and we were loading the other 24 cores with
another test. The fourth run left that test out, and is no evidence that the failure cannot recur. The extra snapshots raised the nodes' CPU time for an import of 6 million grants from 50 to 61 s to 66 to 68 s.
