# Large removals

**Decision: every entry of a set's tree has a deadline, so that any number of edges can end by one assignment, and the sweep reclaims them later. It stands.**
It covers the grants that `revoke_all` takes, every expiry, and the contexts of tuples. It does not cover the tuples that `revoke_all` takes: see [what is missed](#what-is-missed).

## The problem

A removal was linear, on every node and then on every cache, while the log waited. The review of a6aca4c found that `revoke_all` of 5 million grants held the log
for 4.6 s, and that a million expiries ended 3.8 s late, where promise 15 says 1 s. We ran its two scenes again, on one node with real agents and a load of 75 to 87 on 32 cores:

| | before | after |
| --- | --- | --- |
| `revoke_all` of 3 million grants returns after | 3.4 s | under 0.05 s |
| other revocations wait up to | 3.4 s | 0.5 s |
| checks that healthy agents refuse | 13 of 3,303 | 0 of 1,418 |
| the last of a million grants ends late by | 3.4 s | 0.1 s |

## The options

We built only the last. The others were weighed on paper.

| option | verdict |
| --- | --- |
| Expire in quicker pieces, with no rest between them | It passes at a million, and is late again at three. It does nothing for `revoke_all`. |
| Prepare the removal in the background, and publish it at one position | A revocation would come into force seconds later than it can, and later writes would have to be ordered around it. |
| Give the subject a fresh id | Each member of a group holds the old id. It does nothing for expiries. |
| A delta that drops a whole set | No reader changes. But the node needs a second copy of what was dropped, in its snapshots too, to free the names. Expiries need another mechanism. |
| A generation on each edge, and a floor in its owner's record | Expiries need a second number, and a reader steps over millions of dead keys to find that none is live. |
| **A deadline on each entry, of leaves and branches alike** | Chosen. |

A key ends at the earliest deadline on the path to it, and a branch's deadline for a child is that of the last key under it to end. That one number does three jobs:

- **An expiry** moves a clock that is itself an edge of the state. So it has a position, and travels in deltas, snapshots and checkpoints like any edge. No server's clock is read.
- **`revoke_all`** sets the deadlines in the set's root to zero. A later grant copies one path, as any write does, and pushes that zero down to its neighbours on the way. So it survives with no generation.
- **A reader** skips a whole subtree whose deadline has passed. The filter is in the one cursor that all checks, lists and exports use, so none of them changed.

An ended edge stays in the index, so names, ids and snapshots need no new bookkeeping, and reclaiming it is an ordinary removal that no reader notices.
The audit trail lists what ended on its own thread, from the states before and after. The reverse index follows the clock by itself, but not an ended set, so its holders are confirmed until the sweep is over.

The clock goes back to zero once all that it ended is swept. Otherwise one leader whose clock was a year ahead would end every expiring grant for a year.

## What it costs

These are processor times of one thread, in a release build without link-time optimization, under a load of 135 to 175, so they are on the high side. One run each:

| | node before | after | cache before | after |
| --- | --- | --- | --- | --- |
| `revoke_all` of 250,000 grants | 78 ms | 0.3 ms | 29 ms | 0.05 ms |
| of 2 million | 738 ms | 0.4 ms | 246 ms | 0.2 ms |
| 250,000 expire | 147 ms, in 12 entries | 0.3 ms | 43 ms | 0.03 ms |
| 1 million expire | 638 ms, in 46 entries | 0.4 ms | 180 ms | 0.2 ms |
| 30,000 tuples with 960 MB of contexts are deleted | 1,191 ms | 98 ms | 521 ms | 26 ms |

The longest entry of the sweeps that followed took 17 ms.

For ordinary work, both builds ran at once on the same core, on 3 cores, with a million grants. Each figure is the best of 7 or 9 rounds:

| | before | after |
| --- | --- | --- |
| a check, from the processor's cache | 223, 298, 295 ns | 225, 309, 301 ns |
| a check, of any grant | 1,489, 1,454, 1,591 ns | 1,493, 1,537, 1,579 ns |
| 20,000 revocations, on a node | 15.8, 14.0, 16.4 ms | 17.7, 16.2, 17.7 ms |
| the same, on a cache | 4.7, 4.4, 4.7 ms | 5.1, 3.6, 5.0 ms |
| where every grant expires: a check, from the processor's cache | 225, 229, 293 ns | 255, 265, 348 ns |
| where every grant expires: 20,000 revocations, on a cache | 3.1, 3.2, 3.2 ms | 7.1, 7.4, 7.1 ms |
| where every grant expires: the region | 13 MB | 22 MB |

So a check is within 1 to 6%, and a burst takes about a tenth longer. A grant that expires now takes 8 bytes on every server, and its leaf 8 more.
Deadlines of 32 bits would halve that, but would have to round an expiry up by a good part of the promised second.

## What we got wrong

- **The first version made every burst 40% slower in a cache**, by looking up a deadline for each key that it copied. A leaf is now unpacked in one loop, and edited in place.
- **The fuzzer at the limits was timing the wrong allocator.** It failed on small requests, such as a model of 63 kB at 62 ms. A profile put about half of that time in the system's
  `malloc`, which was tidying what the generator had freed. Nodes use mimalloc, and the fuzzer now does too. Its budgets are unchanged. What still failed then was ours: pieces of the sweep took
  51 to 57 ms, so they are now a quarter of the size.

## What is missed

- **The tuples that name a subject, and the groups that it is in, are still removed one by one.** A million plain tuples held the log for 0.46 to 0.67 s, and those with mirrors, conditions or tombstones cost more.
  They are not one set: a userset's tuples are in their objects' records, and a tuple that could deny must become a tombstone, and not end. Ending them needs a test of the far end in every check under a model.
- **The fuzzer at the limits still fails on seeds 0 to 2**, under a load of 90 to 160, and on no removal. About 30,000 tuples with conditions took 0.40 s where it allows 0.36 to 0.38 s,
  and the receipt of 250,000 joins in bound stores, which does not hold the log, took 5.6 s where it allows 2.8 s. Two writes of 250,000 changes held the log for 1.03 and 1.12 s.
- A group's memberships are in its members' records too. SCIM therefore takes 50,000 out at each position, which it may, since a provider's request is not one write.
- A mass expiry is now one audit record, whose memory is linear in its size. Past 128 MiB a watcher gets only a count of its effects, as for `revoke_all`. Expiries used to be split so that this never happened.
- Deleted stores and unbound relations keep their passes over all tuples. They never held the log, and no index lists tuples by label.
