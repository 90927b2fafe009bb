# An independent test of storage in 0.4

A model that wrote none of this code read [a node's layers](../base-and-deltas.md), [a checkpoint's deltas](../checkpoint-deltas.md) and the import, and then tried to lose a confirmed change.
It used real processes of a debug and an optimized build, on 3 cores of a busy machine, with a snapshot every 1 to 150 entries. Each scene ran once, so races may have been missed.

## What broke

**A base that goes bad under a running lone node stays bad, and the next start finds no state.** We overwrote 3 bytes in the largest file of a snapshot with 200,000 grants, made 200 more writes with a snapshot every 20, and restarted the node cleanly.
Release 0.3 had replaced the file by then, and started. The new node set its log aside and waited for a restore, although it had held the right state in memory until it stopped.

A layer was verified only at a start, a backup or a transfer, and a base may last for 256 snapshots. With 3 nodes the same damage to two of them did no harm, even when the third was emptied next.
**It has since been [mended](../bugs/bad_base_goes_unnoticed.md):** a node verifies its layers before it adds to them, and writes a new base if one is bad. This scene was not run again.

## What held

Random writes built grants, groups, roles, parents, suspensions, expiries, stores, models, conditions, SCIM users and groups with renames and deletions, administrators and tokens.
Most scenes compared each node's exports, lists, holders and directory with those from before the fault, or with those of a node that never stopped. They also repeated idempotency keys, and compared an agent's checks with the confirmed writes.

| scene | result |
| --- | --- |
| kills of one node and of all, under writes | equal |
| the same with a snapshot for each entry, bound groups, and about 85 staged requests of 20,000 grants | equal |
| 14 kills of the leader or of all, begun during an import of 2 million grants, beside 8 writers | all grants and confirmed writes on each node |
| an emptied node; a layer overwritten, cut short or removed under a stopped node | it copies a peer, and is equal |
| a layer removed under each running node, then a backup and a restore | equal |
| a disk with 0, 20 or 150 kB left | the node stops and says why, and is equal once there is room |
| a lone node that passes 256 deltas twice, with a kill near the first time | a new base each time, at about 270 files |
| restores: plain, of a restored cluster, with `--replay` and with `--without`, each followed by kills | equal, but for the request that was undone |
| disks that 0.3 wrote, through the rise to version 13 | equal |
| a backup that 0.3 wrote, then new writes and kills | the nodes agree |
| an agent's deltas cut short, overwritten, from an earlier base or without a base; an agent of 0.3 on the same files | no wrong answer in 1,200 checks each |
| an import of 120,000 tuples with blocks, killed 3 times with its node and resumed | all tuples |
| `inforce up` with 300,000 grants, stopped and resumed | equal |
| 19 scenes of earlier bugs that lost data | none has returned |

Reading found no part of the state that a delta fails to carry.

**Not tried:** power cuts that drop unsynced writes, a full disk under an agent, nodes that go back to 0.3, and states of more than 2 million facts.
