# The nodes' state: ids, retries, the reverse index and the questions

**Decision.** A new name takes the lowest free id, so every node arrives at the same ids. Idempotency keys age by the log's own timestamps, of which
no step counts for more than a second. The reverse index has a thread of its own, and only proposes candidates, which the workers' evaluator decides.

**Status: stands.** The search of names has been replaced by [the console's](console.md#finding-patel-among-three-million-names).

Figures are from `cargo bench -p inforce-ledger` (last in `a6aca4c`) at 60 million grants, single runs unless said, on a 32-core machine
that other work had oversubscribed about twice. Compare them with each other rather than with another machine.

## Ids must be the same on every node

Caches take deltas from any node and merge them, so an id has to mean the same on all of them, including one that started
from a snapshot. A free list would have to be in the snapshot, in order. Instead a new name takes *the lowest id that no
edge mentions*, which is a function of the edges alone. A snapshot holds the counts of mentions, since
[counting them again was most of a start](starting.md). The heap of free ids is rebuilt from the counts.

Ids are freed only at the end of a batch, after every new mention has been counted. Five million pairs of new names came
and went, and resident memory did not move by a kilobyte. The random-history test runs two ledgers, keeps replacing one by
its own snapshot, and demands byte-identical deltas.

## How long is an hour?

Retry ids must last an hour, and every node must forget them at the same position, so time has to come from the log: the
leader's wall clock, stamped on each entry.

- *The highest stamp so far* is monotone, but one leader whose clock is a year ahead for a moment makes every node forget
  every id, and then stops time for a year, so that memory grows without bound.
- *Counting entries* needs no clock, but an hour is 1.8 million entries or 72 million, depending on the load.
- **Chosen: add up the steps between stamps, and believe none longer than a second.** A jump costs a second. A quiet log
  runs slow, which keeps its few ids for longer.

A failed precondition is remembered like a success. If not, a delayed first attempt could apply after its retry had been told
"not applied". An id takes 40 bytes in a persistent vector, so that a pin is a pointer copy (0.2 to 2 µs for the whole ledger),
and about 8 in one of 1,024 hash tables, so that no growth stalls the log.

## A batch of 250,000 took a second

An import of 60 million rows in three minutes leaves 750 ms for 250,000, with everything else. In random order:

| version | median batch | |
| --- | --- | --- |
| one lookup after another (commit d6b5061) | 997 ms | 45% was in finding names: three cache misses in a row, twice a row |
| prefetching 32 changes at a time (b150e31) | 533 ms, 551 ms | |
| the reverse index on a thread of its own (3d99902) | 357 ms | run side by side with the 551; 3% more processor time in all |

Wrong guesses, tried side by side at 30 million grants and not committed: that misses of the TLB were what remained (huge
pages: 64 s of processor time against 67), and that prefetching five lines of a record would beat three (67 against 67).
After the first step the time was spread over packing, sealing and allocating, with no hot spot left to tune.

What helped was to ask who needs the work. Reverse edges at first lived in the same records as the names and the forward
edges. They were a third of a batch, and they made every lookup of a resource verify the checksum of its 60 holders. But no
check and no grant needs them. They now have a region of their own, which lags by up to 4,096 edges and catches up when it is
pinned. That also removed a second kind of snapshot from the index. Doing without a reverse index would save an estimated 400 MB on each
node, but "who can reach this" would read every grant, for seconds, instead of taking 0.1 ms; we did not build that.

A single grant or revocation took 5 µs with the reverse edge included, and 6.3 to 6.5 µs for a subject with 780,000 grants or a
resource with 1.2 million holders.

On a whole cluster, the import went from 218 s on a busy machine, where it also got a healthy server fenced out
([bugs-found.md](runs/bugs-found.md)), to 122 to 134 s on a quiet one. Those two figures are not comparable: we never ran the first version
on a quiet machine, so it may have met the target there too.

## The size of an import's batches

The log is a queue, so a revocation waits behind whatever an import has in flight. Importing 12 million shuffled rows, four
clusters side by side on an overloaded machine, twice (`inforce-lab bench scale`):

| batches in flight | import | a revocation's longest wait |
| --- | --- | --- |
| 4 of 50,000 | 59 s, 79 s | 2,002 ms, 2,182 ms |
| **4 of 20,000** | 61 s, 84 s | 998 ms, 978 ms |
| 4 of 10,000 | 64 s, 92 s | 533 ms, 824 ms |
| 6 of 5,000 | 64 s, 90 s | 418 ms, 476 ms |

We took 20,000: half the wait for a twentieth of the speed. Smaller batches also pay a round trip to the whole fleet more often.

## Lists are in the order of names, and cost the whole list each page

The index is sorted by id. Paging by id would cost only the page, but people could not read the result, and merging the
members of nested groups needs the whole closure anyway. So a page walks the closure, reads each name once and keeps the first
few after the cursor. A cursor is then just a name: it works on any node, and survives restarts and the reuse of ids.

An ordinary subject or resource takes 0.03 to 0.1 ms. A page of a million holders takes 0.3 s (0.66 before prefetching), and a
prefix search of 3 million names 0.34 s (1.1). That is poor for listing a million rows, at 100 pages of 10,000. A sorted index of
names would have cured the search, but would slow every import for the sake of a console. [console.md](console.md) has what
was done instead.

The reverse index only proposes candidates. Each row is decided by the workers' own evaluator, so a list cannot disagree with
a check by having its own idea of suspension or of cycles.
