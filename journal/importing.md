# Importing

**Decision.** Batches that can only give access go four at a time, in parts of 1,000. A file is checked on all cores. A new cluster's ceiling is 8,000 MB.

**Status: stands.** The target for grants, 0.4 of the time, is missed. [What bounds it](#grants) is the one thread that applies the log.

All figures are from 4 cores of a machine whose load was 60 to 150, with one node and one server.

## Tuples

A file of changes went one batch of 20,000 at a time, since a block must be in force before what it blocks. Each batch was also staged, being too large for one entry.

| option | verdict |
| --- | --- |
| Wait only after a model | A tuple could overtake a block, and an import that stopped would leave that open. |
| Go fast only in a store that the file itself creates | Most hand-made files add to a store that exists. |
| **Ask the cluster for the store's models, and let a batch overtake if none of its labels can deny** | Chosen. An importer who may not read the models goes as before. |

A batch in doubt must be sent again under the same keys, although a model may have changed meanwhile. So the bookmark notes which batches went in parts.

`bench writes import-tuples --tuples 800000` took 76,000 and 68,000 tuples a second with 0.3, and 160,000 and 143,000 after this change alone, in turn. All 4 cores were then busy, about a third with receipts.
Applying took 2.7 µs of a tuple, and the check of the file about 1.3 before anything was sent. The check has since been spread over the cores, which was not timed by itself.

## Grants

A grant costs about 10 µs of CPU in all, on six threads that overlap, and no function has over 4% of it. With cores to spare, the time is that of the check and then of applying.

| thread | µs for a grant |
| --- | --- |
| applying | 2.6 |
| HTTP and JSON | 1.9 |
| the command, of which 0.4 for the check | 2.0 |
| receipts | 1.7 |
| the reverse index; the audit trail | 0.8; 0.7 |

The target needs 1.5 µs a grant. Three changes to applying were tried, on 6 million grants. Times moved by 10% from run to run, so each is given against the audit trail's thread, which does the same work in all.

| build | applying, as a multiple of the trail |
| --- | --- |
| before | 4.16; 3.92; 3.95; 4.12 |
| counts of mentions without `Arc::make_mut`, and a repeated name looked up once | 3.83; 3.67; 3.92 |
| also reading all the counts first, in a build that had the journal of a node's layers too ([the patch](attempts/warm-the-counts.patch)) | 4.13; 3.95 |

We had expected a quarter from the first two, since those functions were a third of the profile. But their time is in cache misses, which only moved. The third showed nothing, and was dropped.
What is left is to look names up ahead of the log's thread, and to write the index behind it. Neither was built.

A file without quotes is checked in pieces, each by the usual reader under the file's first line. That counts only if every line proves to be a grant, so no rule of the reader is written twice. An export has a quote in its header, and is still checked by one thread.

## The ceiling

300 million grants count as 5.1 GB, and 3 million SCIM users reserve 0.25 more. 8,000 MB keeps that under the warning at 75%.
Raising the ceiling of an upgraded cluster would let its state outgrow servers that were sized for the old one. So the first rise of the version sets it, and only in a state that is nearly empty and comes from before 0.3, as a new one does.

## A billion facts

By estimate they count as 16.8 GB, and the state is full at 16. That is not only a constant. A region's addresses are 32 bits of words, or 34 GB, and old SDKs read them.
A state of very small sets takes about 1.3 times its estimate, and a slow reader's pin a quarter more, so a limit of 21 GB would use all of that. A limit of 18 GB looks safe by the same reckoning, but the entry that overran a region would stop every node. It was left, since no state of that size has been run.

## Fine points of release 0.4

- **Order.** Batches that only give access go several at a time. One with a block, a model or any other change waits for all before it, and all after it wait.
- **What an import leaves out.** It leaves out, with a warning, a line that would only make a standing grant or tuple end sooner or depend on a condition. It stops at one that would trade its condition or expiry for another that does not cover it, or take an action from a role.
