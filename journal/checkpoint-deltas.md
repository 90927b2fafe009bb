# A checkpoint as a base and appended deltas

**Decision.** A server keeps the base in the format of 0.3, and appends the deltas that it applies to a second file. It writes a new base when those are as large as the old one, or sooner when changes are few.

**Status: stands.**

## The problem

A checkpoint was the whole state, and was due after 2 to 4 MiB of log, with a rest of four times what the last had taken. At 303 million grants that is a server which writes 3 GB without end: 38 MB a second under load, and 89 GB for the import.
The changes themselves are about 0.05 MB a second. That is the roofline, and every byte of a base is above it.

## Options

| option | verdict |
| --- | --- |
| Write the whole state less often | The checkpoint falls out of the relays' window of 256 MiB, or a restart fetches and applies all of that on one core, from a relay that may be serving a whole site. |
| Keep the region itself in a file on disk | A change rewrites a record anywhere in the heap, so 5,000 changes dirty about 10,000 pages, or 40 MB a second. A region after a power cut is also no state at all. Not built. |
| One file, with the deltas after the base | 0.3 would read it, since it stops at the base's checksum. But a torn append could damage the base's last sector. Not built. |
| **Two files** | Chosen. |
| The same code as a node's layers | A node must never lose a delta, and its files travel to other nodes. A checkpoint may lose any tail. They share `Writer::replay`, and nothing else. A node's saved ranges are a shortcut too, and share the file of chained records. |

The chain's first checksum is seeded with the base's. So no step needs an order against a crash: deltas beside the wrong base are no deltas. That also covers an agent of 0.3, which replaces the base and does not know of the other file.
Each record repeats the head, the seeds and the suppliers, since a delta from a relay that is revoked later must taint the state as a base from it does.

## When to write a base

We first thought that only the bytes mattered, and that "when the deltas are as large as the base" would do. Two things spoil that.

**Going back.** An agent of 0.3 reads only the base, and may be put back at any time, since the cluster version does not wait for servers. If the window no longer reaches that base, the agent downloads the state, and a large one outlasts the wait of a check.
So the deltas are weighed as the window weighs them, and a base is due at 96 to 160 MiB of its 256. At 5,000 changes a second that is 3 GB every 35 minutes or so, by estimate, and it is nearly all that a server writes. It can go once no supported release reads only the base.

But an import would then write 24 bases, or 36 GB. So that rule waits while over 3 MiB come in 10 s. What remains is that an agent which goes back during an import downloads the state. So does one whose nodes have all been restarted since its base, if their saved ranges do not reach it.

**Deltas are slow to load.** After an import of 20 million grants, a third of the state was in deltas, and under the first rule it stayed there. A restart took 2.8 s of CPU and 445 MB, where 0.3 took 0.8 s and 209 MB. A change costs 0.3 µs to replay, and a grant of a base 0.03.
So when changes are few, a base is due at a sixteenth. The memory went to decoding 8 MiB of deltas at once, which is now a 512th of the region.

## What went

The cooldown and the jitter that paced whole checkpoints. A rest remains only after a base has failed, so that a full disk is not filled again and again.

## Figures

All are from 4 cores of a crowded machine, with `inforce-lab bench writes starts --grants 20000000 --nodes 1 --servers 1`, once each.

| | 0.3 | deltas, with a base only at the old one's size | and at a sixteenth when calm |
| --- | --- | --- | --- |
| the server writes, up to 20 or 30 s after the import | 1,406; 1,505 MB | 237 MB | 346 MB |
| its restart then takes, in CPU | 0.76; 0.57 s | 2.82 s | 0.49 s |

That is 0.23 of the bytes, where the target is 0.15. The ratio falls as the state grows, since 0.3 wrote with the square of the size and this is linear: by estimate 10 to 14 GB for 300 million grants, against 89.
Under load the rule gives about 0.03 at 300 million grants, 0.1 at 60 million, and 0.4 below 10 million. Those too are estimates. A run of 60 s showed nothing, since each build wrote one base in it.

A node saved up to 32 MiB of ranges with each snapshot, for the sake of checkpoints that lag. It now appends only the new ones, and at most 4 MiB. That was not measured by itself.
At first it did so at any cluster version, since the file is only a shortcut. The rolling upgrade passed, but its logs showed three agents downloading the state: the nodes had gone back to 0.3, which could not read the file. Until the version rises, a node now writes the old one.
