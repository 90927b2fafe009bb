# Loading on all cores

**Decision.** One thread reads a snapshot and cuts it between records, and up to 16 write the records into the region. The same threads replay the deltas that follow a base. The snapshot's bytes, the region's layout and the reader are unchanged.

**Status: stands.**

## The problem

At 303 million grants an agent took 10 s to start, a node 24 s, and a restore 82 s. Each did it on one core. An agent's checks wait for that, and an SDK of 0.3 gives up after 5 s.
The roofline for an agent is 3 GB read from the page cache and hashed, which one core does in about 1 s, and 3.8 GB of fresh pages, which any number of cores can share.

## Options

| option | verdict |
| --- | --- |
| A new format, with a table of ranges of ids | Each thread could read its own range. But old agents could not read it, and a download is a stream anyway. |
| **Walk the old format** | Chosen. Passing a record reads one word for it and one for each leaf. |
| Save the region's image, and copy it back | A block's checksum covers its address, and the table of names the region's secret key, so those would be kept for ever. So would the heap's holes. Not built. |
| A pool of threads, such as rayon's | Workers link this crate, and fork. Scoped threads leave nothing behind. |

## What had to be shared out

| step | how |
| --- | --- |
| The region's pages | `fallocate` holds the file's lock while it allocates, so threads would queue. The file is lengthened under the heap's lock, and each thread then has its slab populated through the mapping. That fails without a signal, and `fallocate` then says why. |
| The heap | Each thread fills slabs of its own, a 256th of the region each. Small spaces get no threads, so a thousand small regions stay as small as they were. |
| The table of names | Hints are sorted into bins by hash as they are found. A bin is one stretch of the table, which fits in a core's cache. |
| The table of heads, and the ledger's index of letter case | By ranges of ids. |
| A node's reverse index | It was copied into memory whole, and loaded during the replay. It now loads from the stream. |
| Deltas | Each thread reads all of a stretch and keeps its own ids. Nobody reads the region yet, so a replaced record's words are reused at once. With the usual grace, replaying would have left a copy of every record that it touched. |
| Writing a snapshot | A new agent waits for the node that writes it, so a quicker load alone gains it nothing. Threads read runs of ids, and the caller frames them in order. A checkpoint keeps to one thread. |

The threads give up any raised priority, and inherit the long time slices of an agent's spare threads.

## Figures

Only 4 cores of a crowded machine were at hand, which other processes used too. So the times say little, and the profile says more.

| 39 million grants, a base of 268 MB, three runs in turn | 0.3 | now |
| --- | --- | --- |
| an agent has loaded after | 2.85; 2.59; 1.88 s | 1.58; 1.46; 1.57 s |
| its CPU | 2.17; 2.09; 1.78 s | 1.69; 1.79; 1.77 s |
| its region | 477 MB | 479 MB |
| its peak memory | 540 MB | 565 to 576 MB |

Copying, verifying and cutting were 10% of the samples, and only those stay on one thread. So 16 cores should take 0.12 to 0.2 of the time. Freeing the old region was another 9%, and is as before: the kernel does it under the file's lock.
Replaying took about 0.5 µs of CPU for a change, so an agent that restarts in the middle of an import uses several times the CPU that 0.3 did.

## A restore

It loaded the backup, wrote the whole state again with one more entry, and sent that. It now adds one delta to the backup's layers, unless it has replayed over 128 MiB or is undoing a request.
That took a restore of 20 million grants only from 14.5 to 12.4 s. We had looked in the wrong place: the node spent 11 s of CPU in both, and by reading that goes to checking and compressing the audit trail's segments, one after another. It now takes up to 16 at once, which has not been timed.
