# The index: immutable records, against one flat table of grants

**Decision.** Each name has one immutable record in shared memory, with its sets sorted and bit-packed. A change writes a new version of the record,
so workers read at one position without a lock, and never hold up the writer.

**Status: stands.** [Large removals](large-removals.md) later gave each entry of a set a deadline.

## The problem

Eight workers must read 60 million grants from 700 MB, in about a microsecond, while an agent changes them. A reader
may be frozen at any instruction and the writer killed at any other, and neither may hold up the other. A check
reads up to a thousand sets, and must see all of them at one position.

All figures are from `inforce-lab bench index` (last in `a6aca4c`), three runs, on a machine oversubscribed two to five times.

## Two layouts, both built

**Records.** Each name has one immutable block with the name and its sorted, bit-packed sets. A change copies the
block, tags the copy with its position and links it to the old one. A set of more than 64 keys becomes a
copy-on-write B-tree under the record, so a change to a huge set copies one path.

**Flat** (commit 5194a4e, removed in the next change to the benchmark). Every grant is a slot in one hash table, with the
positions at which it came and went. A revocation is one store. We built it at its best: no groups, checksums, keyed
hash, growth or reuse of slots.

| 60 million uneven grants | records | flat |
| --- | --- | --- |
| memory | 549 to 552 MB | 1,450 to 1,470 MB |
| direct check, any subject, p50 | 1.55 to 1.74 µs | 1.34 to 1.89 µs |
| the same, Zipf | 1.33 to 1.45 µs | 1.21 to 1.65 µs |
| the same, the subject with 500,000 grants | 1.47 to 1.60 µs | 1.06 to 1.31 µs |
| 20,000 scattered revocations | 12 to 17 ms | 2.7 to 3.5 ms |
| filling it | 0.9 to 1.4 s, from a snapshot | 11 to 17 s, from the generator, with no prefetching |

Flat revokes four or five times faster, and that is a real loss for records. But it takes twice the memory allowed, a restart
would be 60 million cache misses, and it cannot list a subject's groups, so it would need records beside it anyway.
For most subjects the checks are level: both layouts wait for about three cache misses in a row, and little else matters.

Ruled out without building: two copies that swap (the writer waits for a frozen reader, and memory doubles), and one
persistent tree with a root for each position (pins come free, but every level is one more miss in a check).

## Decisions within records

**Readers leave no trace.** They map the region read-only, so epochs and hazard pointers are out. The writer raises a
horizon before it reuses memory, and a reader looks at it afterwards. The price is that a reader can see garbage, so
nothing that it reads is trusted. That same discipline is what survives a damaged region.

**Every block has a checksum, verified on every read.** Bounds checks stop crashes, but not a flipped bit that turns one
grant into another. With the comparison taken out, the damage test fails.

**The hash table holds hints, not facts.** A slot says "this hash may be this id", and the record at the reader's own
position decides. So the table needs no versions, and a change to a subject's grants never touches it. Pointing slots
straight at records would save one miss in a check and add one to every revocation; we did not build that, since
checks were already within 1.2 times the floor.

**The tables have checksums too, but a bucket's is read only when a name is not found.** At first they had none, so a damaged
slot or head denied where it should have refused. A head had 32 bits to spare. A slot has none, and a checksum for the whole
bucket cannot change in one store with it. A lock would make readers wait for a frozen writer. So a bucket holds two sums, either
of which may match: the writer announces the new one, stores the slot, and withdraws the old. With everything in the processor's
cache, the best of five runs on a busy machine went from 252 to 262 ns a check, and from 77 to 86 ns for an unknown name. With
6 million grants it is lost in the noise: medians of 1.06 to 1.19 µs before and 1.03 to 1.50 after, in four runs each, which
is 1.03 to 1.17 and 1.05 to 1.19 times the floor of the same run.

**A bitmap, not free lists.** During an import in no order every record passes through every size, and free lists by
size would keep them all. With a bitmap, freed neighbours merge by themselves. In a one-off run that replaced each of 300,000
subjects twelve times over, with new names and sizes, the region was at 50.2 MB after three turnovers and 51.2 MB after
twelve, against 45.1 MB freshly loaded.

**A region has no name until it is installed** (`O_TMPFILE`), so an agent killed while loading leaves nothing in `/dev/shm`.

## What we got wrong

- **A pin slowed down as it aged.** Reading at a pinned position walks back through every later version of a record. We
  reckoned with snapshots, which read each record once. An export reads a resource's name once for each holder, and
  on a node a popular resource gains a version with every grant. With 100,000 later versions one lookup took over a
  millisecond. A pin now remembers where it found such records. We found this by rereading, not by a test.
- **The deadline had no checksum**, though the position and every record did, so one flipped bit could revive a lapsed cache.
  The damage tests missed it because their region answered for ever. We saw it while writing down their limits.
- **The loom test of reuse could not fail.** We removed the horizon check to see, and it passed: the heap had not yet come
  round to the freed record. It now asserts that the reuse happened. Our first repair raced four more batches and took 155 s.
- **"Growth stalls nobody" is half true.** Checks go on, but the writer rehashes in one go: 46 to 101 ms at 1.5 million names,
  and up to a second at 30 million. It comes once for every 50% of growth, so we left it, and missed that
  [it stopped a cache's renewals too](runs/bugs-found.md#by-reading-what-the-documents-admitted). Now only writes wait. A table in
  independently growing shards would remove it.

## What an agent keeps, as of release 0.4

Within the room that [the limits](../docs/limits.md#memory) allow, an agent keeps replaced data for 1 s, up to 8 MiB and a sixteenth of the state, so that long calls can finish.
It abandons a slow checkpoint that keeps alive a quarter of the state, or 4 MiB if that is more, and keeps as much again of changes that the disk has not taken yet.
