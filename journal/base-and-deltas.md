# A node's snapshot as a base and deltas

**Decision.** A snapshot adds one file with what has changed, and lists the files before it. A thread writes the whole state as a new base once the deltas weigh half as much as the last one.
A delta is found by comparing two states, and not by knowing what entries do. A leader that was killed copies its own snapshot, and a node that returns leaves writes to the others until it is current.

**Status: stands.** The code is in [layers.rs](../crates/state/src/layers.rs), and the rule is [D12](../docs/rules-disks.md#snapshots).

## The problem

Each snapshot held the whole state, and the next was due after an amount of log that did not grow with it. With 303 million grants and 5,000 changes a second, a node wrote 55 to 66 MB a second, and 86 GB for the import.
A snapshot then took 27 to 42 s, and nothing bounded what was logged meanwhile. So a start took 68 s after a kill at the import's end, against 24 s for loading.
Three sets of rules traded the replay against the bytes, and at that size they lost both. [The bug's page](bugs/state_is_rewritten_whole.md) has the rest.

## The options

Only the last was built. The costs of the others are from earlier measurements and from reading.

| what a delta is | for | against |
| --- | --- | --- |
| the log itself, kept back to the base | no new format, and equal by definition | A change takes 2.8 µs to judge and apply, on one thread. To write 3 MB a second, a base of 3 GB must last 1,000 s, and those 5 million single writes would replay for well over 14 s. An import that doubles the state would replay for 7 minutes. The log is also held in memory. |
| the feed's ranges | made already, and quick to apply | They have only the index. They lack the reverse edges of an emptied set, the mentions, expiries, keys, stores, rights, the directory and the trail. With scopes they are split, and leave parts out. |
| a record of each entry's effects | no comparing | Each of some 40 fields needs a record at each place that changes it, now and in every later release. One that is forgotten loses data in silence, and only after a restart. |
| the pages or records of a region that were touched | no replay at all | A change of 6 bytes dirties a leaf of hundreds, and random changes dirty most leaves in minutes. Pages also hold addresses. |
| **the difference between two pinned states** | It cannot depend on what an entry did. A new field is covered unasked. | It needs a way to compare for each kind of structure, and keeps the last snapshot's clones in memory. |

The state has three kinds of structure, and each has its way.

| part | how a delta is found | why it is equal |
| --- | --- | --- |
| the index and its reverse | a journal of the one function that writes them, merged into one sorted delta | The merged delta has the very assignments that the writer would take from the encodings end to end. Caches rest on the same rule. |
| expiries, mentions, former names; the directory | comparing with the last snapshot's clone, passing over shared memory | It compares values. The directory's amendments are those that a staged request already logs. |
| all else: rights, stores, a stage, repeats, enrolments, the trail's open segment | encoded whole as before, and cut into pieces by FastCDC. A delta has the new pieces. | The pieces are the old format's bytes, named by BLAKE3. |

The third way costs CPU time in proportion to those parts at each snapshot, and few bytes. Writing them whole was the first plan. But the trail's open segment has up to 8 MB, the repeats up to 30 MB and a stage up to 64 MB, and an import takes a snapshot each second.
The former names are not among them, since their hashes land all over a sorted list.

## No new kind of file

Idempotency keys were already kept in *attachments*: files that never change, which a snapshot lists with their checksums. A base and a delta are attachments too.
So the log's disk, its repair, the transfer to another node, backups and restores all work as they did, and one rename still decides what a disk holds.
Appending deltas to one file would have saved two syncs a snapshot, and needed its own rules for a torn end, which [D9](../docs/rules-disks.md#torn-logs-and-reverted-machines) shows to be hard.
A server's checkpoint does append, since it may lose its end. The two share the parallel replay, and no file.

A base takes as long to write as a snapshot did. So it is written beside the snapshots, which go on adding deltas to the old one. The first snapshot afterwards swaps it in under the deltas since its position.

Until the cluster version rises, a snapshot is whole and as 0.3 wrote it. The first one afterwards is a base, and is waited for.

## What became of the pacing

`Pace`, the rules for imports and the measuring of a snapshot's cost are gone. A snapshot is due after 125,000 entries, 32 MiB of them, or 1 s of CPU time.
The timer had to stay, since a few bytes can remove a million grants. It used to count each batch of over 0.5 ms whole, so under ordinary load a snapshot was always due. It now counts only what a batch takes beyond that.
A small state used to get a snapshot after 0.3 s of such work, and now after 1 s.

Half the base is the usual compromise. A state that grows is written about 3 times in bases, and a start replays half a state at most. At an eighth it would be written 9 times.
There are also at most 256 deltas, since each is an open file.

## Coming back

**A killed leader** has entries that no other log continues, and so it copied a peer's snapshot. Cutting them off in place would lower the log for a while, which [lost commits in the model](disk-repair.md#what-changed-in-the-building).
So it still makes a copy and swaps that in. But the copy begins as hard links to its own snapshot, with its own committed entries. If the peer's log does not go on from those, it fetches everything as before. The repair's simulation runs this path.
A node also keeps more of the log beside a large state, up to 128 MiB, since 125,000 entries are only 25 s of this load.

**A returning node** took writes once it had applied its read index, which is old by the time that a large state has loaded. It now refuses at once, until it vouches and has applied what the leader has vouched for.
Our first version refused in any case. A test of two histories then failed: a lone node turned an operator away for its first 2 s, with no other node to go to. So it refuses only while another node serves.

## How it is tested

- The oracle's follower takes a snapshot every 5 entries, and starts from its layers every 13. All that a whole snapshot holds must then equal the state that never stopped, with both regions spelled out, and every later reply, delta and fuel must be the leader's.
  That found no fault in the layers, but one in the oracle: it named a new history by its position, which could lead back to an earlier history's name.
- A lone node, which has no peer to copy from, is killed before each sync and removal of a snapshot in turn, and its files are cut back to their last syncs. That does not undo renames.
- Layers are flipped, cut short and removed under a stopped node, and a base is flipped under a running one. Whole snapshots replaced a bad file by themselves. A backup now has a bad base written anew.

## Figures

`inforce-lab bench writes peak --grants 30000000 --servers 1 --length 50s`, once for each build. Three nodes, a server and the clients shared 4 cores of a machine with a load of 65 to 120, so only the bytes are to be trusted.
The new build also has that day's parallel loading and its changes to the write path.

| | 0.3 | now | ratio |
| --- | --- | --- | --- |
| written by a node at 5,000 changes a second | 19.4 MB/s | 2.7 MB/s | 0.14 |
| written by a node for the import | 2.56 GB | 1.50 GB | 0.58 |
| the longest wait: usually; as the leader is killed; as it returns | 0.44; 0.73; 1.45 s | 0.19; 0.62; 1.09 s | |
| the killed leader serves again; a killed follower | 11; 2.9 s | 16; 4.6 s | |
| checks without a lease, of about 570,000 | 0 | 20 | |

**300 million facts were not run, nor was an hour.** What is written under load no longer depends on the state's size, but for a base. One of 3 GB after 256 deltas of 25 s adds 0.5 MB/s, so we expect about 3.2 MB/s against 60.
An import costs 50 bytes a grant at this size, which would be 15 GB against 86. A fifth of that is the audit trail.

**The starts were no quicker at this size.** In a run with 8 million grants, the killed leader opened its disk in 0.85 s, and had repaired it 0.13 s later. It then took 4.5 s to load and replay, on cores that the load had filled.
So beside a small state the replay decides, of up to 125,000 entries and those that the node has missed. A snapshot every 50,000 would shorten that, for 2.5 times as many bases. [That is now done](a-full-pipeline.md#starts) beside a small state.
Other tests ran on the same cores during parts of the new build's run, and not of the old one's. So we ran 8 million grants again with each build, and nothing else of ours beside it.
No check lacked a lease, and a node wrote 3.2 MB/s against 8.3. But the killed leader served again after 6.8 s against 3.8, and the longest wait at its return was 0.47 s against 0.34.
**So beside a small state under heavy load, a start has become slower.** The likely cause is that 0.3 took snapshots more often there, and so replayed less.

## Limits

- A backup holds the base and its deltas, so it can be half as large again as the state, and has facts that were removed since the base.
- Layers are verified at each start, backup and transfer, and [before a snapshot builds on them](bugs/bad_base_goes_unnoticed.md) if 100 times as long has passed as that last took. So damage to a large state can go unnoticed for some snapshots. Only a lone node also looks while it is idle, and before it stops.
- Stores and their models are among the parts that are encoded whole. With gigabytes of models a snapshot would take seconds of CPU time, as it did before.
