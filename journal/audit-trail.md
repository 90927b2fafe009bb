# An audit trail that outlives the log, and that no write waits for

**Decision.** The audit trail is part of the replicated state. Every node derives the same hash-chained files from the log, on a thread that no write
waits for, and fetches from a peer any file that it lacks.

**Status: stands.** What this page calls a *volume* is now a *segment*, and its *spine* is its metadata.

## The problem

The log is compacted within minutes, and a hospital keeps its trail for years. At 500 changes a second
that is 43 million entries a day. The trail must survive a minority of the disks, including a node that
comes back empty and is brought up to date by a snapshot, and so never sees the old entries.

## The options

Only the last was built. The others were dropped on paper.

| option | why not |
| --- | --- |
| Never compact the log, and call that the trail | A replaced node would copy years of log before it could vote |
| The node that takes a write appends to a trail | That is a second replicated store, with an fsync on the write's path |
| Each node appends to files, or an embedded database, as it applies | After a crash, a rollback or a snapshot the files and the log disagree, each in its own way. Each needs recovery code, and gaps need a protocol |
| **Make the trail part of the state** | |

The trail is a function of the log, cut into volumes at places that the log alone decides. The list of
volumes and the open one go into snapshots. A crash then needs no recovery, since replaying the log
seals the same files again. Empty, old and damaged disks are all one case: a listed file is not there,
so fetch it and check its hash. Retention is a log entry that shortens the list. The only fsync is one
for each volume, and a snapshot waits for it. The price is up to 8 MiB more in each snapshot.

## What to record

Recording only requests would answer "could she open it then?" by replaying from the beginning, which
trimming destroys, or from daily copies of the state, 439 MB or more each by [the design study](design-study.md#the-bare-work). So a record also says what really changed: a flag for each change, and the facts
that no change spells out. The past is then the present with later records undone. It also lets a
search by resource find the `revoke_all` that took a grant away.

Looking those facts' names up is the expensive part, so the ledger only hands over ids and two pins,
and the scribe's thread does it.

When a change came into force is known only afterwards, and differs between nodes. An entry for it would
double the log. Instead each request carries the last position that its node saw come into force, and
when. That enters the chain with the next record.

That was not enough for a cluster that is mostly idle. Reads take positions too, and each moved the node's
sighting on, so a lone revocation got the time of the last read before the next request. Until then each node
filled the gap from its memory. An independent check saw a write of 3 ms recorded for good as 1.1 s, and
another entry read as 10 s late, differently on each node. At night that could be hours.

| option | |
| --- | --- |
| Let only the trail's own entries move a sighting | Tight, but only in memory until the next request: a restart loses it, and nodes differ |
| Follow each write with an entry | Doubles the log under load |
| Follow a lone write with a record of its own | Every reader of the trail would have to skip it |
| **The first, and after 200 ms of quiet the leader logs its sighting alone** | One small log entry for each pause in the writes, and none under load |

That entry makes no record, so it calls for no other. Its time waits in the open volume's spine, which
snapshots hold already, and the next record takes it into the chain. Nodes no longer answer from memory, so the
time is absent for a moment rather than changing later. Expiries now carry a sighting as requests do.

## Measured

All on a shared machine with a load of 45 to 110 on 32 cores.

`inforce-lab bench steady` with 4 servers, before and after 77be84d, which added the trail and the judging
of rights. Run one after the other, the new build's p99 was worse three times out of three: 27, 39 and
24 ms against 9, 26 and 17. So both were run at the same time, to share the noise:

| run | p50 before | p50 after | p99 before | p99 after |
| --- | --- | --- | --- | --- |
| 1 | 5.2 ms | 5.3 ms | 91 ms | 21 ms |
| 2 | 6.3 | 7.1 | 20 | 20 |
| 3 | 4.6 | 4.9 | 21 | 21 |
| 4 | 3.3 | 3.1 | 9.3 | 9.1 |
| 5 | 4.5 | 4.8 | 26 | 28 |

No difference shows at p99. The median is about 0.2 ms higher, which these runs cannot tell from noise.
The three nodes together take about 0.1 core and 40 MiB more. It was not measured on a quiet machine or
with the whole fleet.

A change takes 48.6 bytes, 2.1 GB a day. At least 16 of those bytes are its random id.

## Wrong guesses

Each volume has a Bloom filter of its names, and a search for a rare subject in an hour's 32 volumes took
about 50 ms against 1.5 s for reading them all. But a question about the past took 1.3 to 1.9 s: it
read everything. The first guess was the action, which is in every volume. Leaving actions out changed
nothing (1.2 to 2.4 s), because a busy resource is in every volume too. The filter now also says what
*kind* of fact starts from a name, since a chart is granted on constantly and moved almost never: 76 to
155 ms.

We also took a damaged volume for the same case as a missing one. It is, but only once somebody reads it.
`inforce-lab verify` damaged two nodes' disks half a minute apart and then wiped the third, each after the cluster
had recovered, and a volume was lost for good. Nodes now read their volumes at a start, and daily.

## In backups

At first a backup held only the list of volumes, and the documents said to copy the files with `rsync`. Whoever did not lost
the history at a restore, and learnt it then. Putting them into the file would make each hourly backup grow by 770 GB a year.
So they go into a folder beside it that all backups share. `restore` founds
the cluster first and sends the volumes afterwards, so that no check waits for years of trail.

We first let a backup appear only once the folder was complete. One lost volume then stopped all backups for good, and an old
backup undoes more revocations. Now the state is kept first. Each node is asked for a volume, and once more after a read has
shown that the cluster answers: ordinary retries would spend the whole timeout on each lost volume.

We also took a file's name as proof of its contents. The times here are worked out from the 1.5 s that verifying an hour takes.

| how to check the folder | |
| --- | --- |
| Read it all, each time | 3.6 hours for each year of trail, in an hourly job |
| Compare sizes and times | Misses a disk that rots, which is what years bring |
| A checksum for each file | Still reads terabytes, and adds a list that can itself be wrong |
| A random sample | Keeps no state, but has no time by which every file has been read |
| **What has changed, and a minute's worth of the rest in turn** | One bookmark. Nine days for each year of trail |

The spines come from the API, at about 150 bytes each. The backup's file has them too, but behind the whole ledger.

## Left open

- A pass over years of trail takes days, and `inforce_audit_volumes_missing` counts only the damage found so far.
- A question about a busy subject, or a year ago, is still linear in the trail, and keeps the present
  state pinned meanwhile. A filter for each day, over the volumes' own, would be the next step.
- A node that gets a snapshot has the list before it has the files. Until it has fetched them, fewer
  disks hold those volumes than hold the log. A metric says so; nothing enforces waiting.

## The cost benchmark

These costs are for a trail of 1 hour at 500 changes a second. Each request had one change, a random id, a short reason, and names of about 20 bytes.

| what | cost |
| --- | --- |
| disk space on each node | 48.6 bytes for each change, which is **2.1 GB a day**, or 770 GB a year |
| verifying that hour | 1.5 to 1.6 s |
| searching it for a subject that is not there | 6 ms |
| searching it for a rare subject | 47 to 94 ms |
| searching it for a subject that is in every segment | 1.4 to 1.9 s |
| explaining a check of an hour ago | 76 to 155 ms |

The table came from `cargo bench -p inforce-audit`. Nothing ran that benchmark, so it was deleted.
It was last in `a6aca4c`, and the format of a segment has not changed since.

## Fine points of release 0.4

- **Entries.** A rejected request may appear again when it is retried. `in_force_by` appears within about 0.4 s. One wrong clock makes it early by at most the delay between nodes.
- **Times.** An entry's time is the leader's. If the nodes' clocks were over 1 s apart, `--until` also finds the entries that are dated later, but may have come before that time. `audit explain` gives an error if such an entry may have come before its time or after. A trim may get a 503 while the nodes cannot tell the time.
- **`audit explain --store`** gives an error if the model of that time has been retired and trimmed, if the check reaches over 8,192 objects, or if a tuple on the way may have had a condition.
- **The chain.** Each entry's hash is the BLAKE3 hash of its record, keyed with the previous hash. At the start of a file, the key also covers the previous entry's position and time. An anchor does not cover its last entry's `in_force_by`. `audit verify` waits for a node that is fetching volumes, and exits with 75 if that takes too long.
- **Sizes.** A volume has about 8 MiB or 1 day. Writes wait for the trail only if it falls 256 MiB behind. An export that a trim overtakes fails.
- **A watch.** Changes or effects are omitted beyond 128 MiB of JSON, or 32 MiB for effects on roles. A search still finds them.
