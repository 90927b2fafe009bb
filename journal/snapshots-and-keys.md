# Snapshots that follow the state's size, and keys that leave memory

**Decision.** Compaction spares the entries that a node which is catching up will need. A rush puts a snapshot off, and an import puts it off for longest.
Each snapshot seals the latest idempotency keys into a sorted file, which later snapshots share.

**Status: partly replaced.** Nothing puts a snapshot off any more, since each now [writes only what has changed](base-and-deltas.md). The rest stands.

All figures are single runs on a shared machine of 32 cores, at a load of 60 to 160. Those of 0.1 are from an earlier study on 6 cores, with other names.

## A follower that never caught up

With 61 million facts and 23,000 writes a second or more, a restarted follower of 0.1 stayed 280,000 to 640,000 entries behind until the load stopped, and showed as `serving`.
It took longer to fetch and load a snapshot than the leader took to write the next one and drop the entries between them.

| option | verdict |
| --- | --- |
| Always keep as much log as a snapshot is large | Not built. The log is in memory, so every node would always pay for it. |
| Keep what any member lacks, up to a bound | Not built. A dead node would hold that memory for hours. |
| **Keep what a node lacks while it shows progress** | Chosen. It may be silent for 1 s, and 1 s more for each 10 MiB of snapshot. |

With 60 million grants, `bench rejoin` had a restarted follower back in 6.5 s, and one with an emptied disk in 7.0 s. The busy machine gave only 9,000 to 22,000 writes a second,
at which 0.1 may also have caught up. So the proof is the test that holds a follower in its load, which fails without the rule.
A node shows as `catching_up` by its vouches, which every node hears already. So nothing was added to the gossip.

## How often to write the whole state

| rule while an import runs | written by a node, for 60 million grants |
| --- | --- |
| 0.1: every 32 MiB, or 1 s of work | 26 GB |
| once the log has grown by a snapshot's size, or at 16 MB a second | 7.4 GB, in 150 s |
| **by twice its size and at most 1 GiB, or at 8 MB a second** | 5.7 GB, in 208 s |

The audit trail is 0.57 GB of that, and the log itself about 2.4 GB by estimate. Compressing the log is the next step, and would lengthen no replay.

**The price is the replay.** If every node loses power during a large import, up to 25 million grants are applied again, which we estimate at 20 to 40 s.
The first rule put snapshots off in any rush. That would have made the same true of repeated bursts, for which servers must be back in 5 s. So now the machine tells the log its size, and only a growing state waits that long.
Other rushes keep a replay in proportion to the time of loading. They still cost what they did: 17 GB in 140 s of 14,000 single writes a second, beside 60 million grants.
Writing only the changed records would cure both. It was not built: an import in random order changes most of the reverse index between two snapshots, so it needs deltas and not pages.

## A short replay again

That price narrowed promise 18, which no saving justifies. An import's log is now at most 160 MiB, or what took 4 s to apply. Compression pays for a part of the extra snapshots.

| option | verdict |
| --- | --- |
| Compress commands of 4 to 256 KiB in the log's files | Kept. By subtraction, the import's log takes about 0.6 GB in place of 2.9. |
| With that, a snapshot every 128 MiB | 6.3 GB by 57 million grants, of which snapshots were 4.5. |
| Compress snapshots | Kept, at zstd's level -3: 353 MB in place of 476, at 915 MB a second. Level 1 gave 339 MB, at 220. |
| Bound the work at 3.5 times the usual | 7.5 GB in 138 s, on 16 quiet cores. After a cut late in the import, checks were back in 4.9 s, loading included. The usual work is only 0.3 s while snapshots are quick, so these came too often. |
| **Bound the work at 4 s** | Chosen, and not measured. We estimate 5 to 6 GB, and 1 s more after a cut. |
| Leave the reverse index out of snapshots | Not built. It is an estimated 40% of one, and every start would have to sort 60 million edges. |
| Snapshots of a base and deltas | Not built. It is the only one whose cost does not grow with the state, so 300 million facts need it. |

**A large state now pays dearly.** An import's writes grow with the square of its size: by calculation, about 80 GB a node for 300 million grants.

## Idempotency keys

A key took 48 to 88 bytes of memory for 65 minutes, and every snapshot wrote all keys again.

| option | verdict |
| --- | --- |
| A file for each minute | Not built. A new key would ask 65 filters, and sealing would need a thread and a recovery of its own. |
| One table of short fingerprints in memory | Not built. It takes 4 bytes a key, and must be rebuilt at each start. |
| Files that every snapshot copies | Not built. That is 13 GB a snapshot at 80,000 requests a second. |
| **Files that snapshots make, merge and share** | Chosen. The log verifies, sends and backs them up as attachments. |

Forgetting by a key's own time would have been simpler. But 0.1 forgets at most 8 keys for each request, so a replay of its log could have given other outcomes.
Keys are therefore numbered, and a count for each second moves the same cursor. Which file holds a key may differ between nodes, and decides nothing.

The table alone, on real files and with a simulated clock. The CPU time includes hashing the key.

| | memory | files | CPU for each request, on the log's thread |
| --- | --- | --- | --- |
| 5,000 a second, never sealed, after 20 minutes | 291 MB | | 1.4 µs |
| 5,000 a second, after 20 minutes | 40 MB | 0.26 GB | 0.5 µs |
| after 80 and after 140 minutes | 96 and 97 MB | 0.84 and 0.86 GB, in 23 to 25 files | 1.1 and 1.2 µs |
| 80,000 a second, after 20 minutes | 353 MB | 4.1 GB | 0.9 µs |

Sealing adds 0.2 to 0.35 µs on a snapshot's thread, and writes each key 2 to 2.6 times. A whole hour at 80,000 a second should take about 1.2 GB of memory and 14 to 16 GB of disk.
A start verifies all these files, so after such an hour it reads that much more.

## At 300 million facts

This is by reading. A snapshot takes 2.4 to 5.5 GB. The rules above scale with it: 5,000 writes a second bring one every 2 to 4 minutes instead of every 25 s, and a follower has 4 to 9 minutes to load.
The default ceiling of 4,000 MB may have to be raised. A running follower that installs a snapshot holds both states for a moment. Whether removing so large a file delays the log's syncs is unknown.
