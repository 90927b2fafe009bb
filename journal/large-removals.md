# Large removals

**Decision.** A large removal only marks what has ended, at one position, and a background sweep reclaims the space later. Every entry of a set's tree
has a deadline, so one assignment can end any number of them. That covers the grants and groups that `revoke_all` takes, every expiry, and the
contexts of tuples. The tuples that `revoke_all` takes end by [one mark on their user](#departures).

**Status: stands.**

## The problem

A removal was linear, on every node and then on every cache, while the log waited. [The review of a6aca4c](review-of-a6aca4c.md) found that `revoke_all` of 5 million grants held the log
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
The audit trail lists what ended on its own thread, from the states before and after. The reverse index follows the clock by itself, but not an ended set, so until the sweep is over it shows only what the forward index confirms.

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

## Departures

At first the tuples that name a subject were still removed one by one, and a million held the log for 0.46 to 0.67 s. They are not one set: a userset's tuples are in their objects'
records, some have mirrors, and one that could deny must become a tombstone. Again we built only the last option.

| option | verdict |
| --- | --- |
| Limit, when they are written, how many tuples and groups one name may be in | A group may well be the user of millions. Nor would it be enough, since one request may offboard 250,000 names. |
| Give the name a fresh id | A group's own members hold the old id, and so do the blocks that must stay with the name. |
| End the user's own set | That serves only plain users, and lifts their blocks. We do use it for memberships. |
| A generation on every tuple | Every tuple grows, and every check reads a second record. |
| Make every tuple a tombstone at once, and sweep those that cannot deny | Only one function of the evaluator changes. But undecided is not absent: a failing condition beyond it, or the limit on visits, could make an error of a denial. And each list would need a third state. |
| **A mark on the user, and an exemption for each tuple that is written after it** | Chosen. |

While the mark is there, a tuple of that user counts as a tombstone if its label can deny, and otherwise as absent. The sweep stores just that, and then removes the mark.

- **One place applies the rule.** `View` does, so no list, export or judgement of a write knows of it. Neither does the evaluator: a worker tests one flag for each check, and reads through a `View` while it is up.
- **What a label can do is frozen meanwhile.** A model that began to subtract a relation would turn its absent tuples into tombstones, so a change to a store's models or binding waits for the sweep.
  It now waits after a mass expiry too. That ended two oddities: a binding was refused for tuples that had all expired, and a model's receipt warned of blocks that were gone.
- **A receipt takes no short cut.** It runs beside the log, and spells out each tuple as before. So it is the same whichever way the log went. It has since been given [a bound](bugs/closing_a_ward_hangs_receipts.md).
- **The reverse index is not told.** While any set is unswept, its pin asks the forward index. That replaced a filter which each reader of holders had to remember.

### What a departure costs

These are processor times of one thread, in a release build without link-time optimization, under a load of 75 to 100 on 32 cores. One run each:

| `revoke_all` of | holds the log for | its receipt, beside the log |
| --- | --- | --- |
| a userset in a million tuples | 0.9 ms | 0.54 s |
| a user in a million tuples | 2.1 ms | 1.3 s |
| a member of a million groups | 89 ms, with the search for a lock-out to keep | 0.27 s |
| 250,000 people, each with 4 tuples, 4 groups and 4 grants | 1.19 s | 2.2 s |

Sweeping all that took 1,499 entries, of which the longest took 43 ms.

For checks, two builds ran at once on the same core, on 3 cores: one as it is, and one in which a worker never tests the flag. Each figure is the best of 9 rounds, for a user who is in a team that a document names:

| | without the test | with it | with it, during a sweep |
| --- | --- | --- | --- |
| from the processor's cache | 1.15, 1.14, 1.23 µs | 1.17, 1.19, 1.28 µs | 2.2, 2.2, 2.1 µs |
| of any of 200,000 users | 1.73, 1.70, 1.79 µs | 1.81, 1.75, 1.83 µs | 3.8, 3.8, 4.1 µs |
| the same, through a parent | 1.85, 2.03, 2.10 µs | 1.82, 2.06, 2.09 µs | 4.2, 4.2, 4.5 µs |

So the flag costs a check under a model up to 4%, and such a check takes about twice as long until the sweep is over. A check of grants runs no new code.

The oracle takes this path on its odd seeds, and no longer sweeps before a model changes. It passed 30,000 histories on an early version, and 25,000 on the last.

### What we got wrong there

- We took a wildcard's name to be nobody else's. But a type may contain `/`, so `a/b:*` and `a:b/*` are one subject. A label now says whether its user is a wildcard.
- We first had a waiting model reuse the outcome of one that waits for a copy, which a dry run ignores. The oracle found a dry run that accepted an unbinding which the safeguard then refused.
- Asking whether one tuple exists searched on to the next that counts. With thousands of departed usersets on one object that was quadratic, and the request fuzzer found it.
  A test of existence is now one read, and a receipt's budget pays for each absent tuple that it passes.
- The safeguard `lifts_lockout` refused a `revoke_all` of a name in over 100,000 groups, although that change keeps every lock-out by itself.
- Whether a receipt found a wildcard depended on the order of ids, since it gave up at the first check that had a condition. It now tries the others.

## The fuzzer at the limits

It had failed on seeds 0 to 2, under a load of 90 to 160. It counts processor time, which still grows when other programs share a core and its caches. We ran each seed again, and profiled it:

| failure | real? | now |
| --- | --- | --- |
| The receipt of 250,000 joins in bound stores took 2.8 to 3.5 s, where 2.8 s are allowed | Yes. Each join searched the same member's groups for a suspension, and a bound store tripled the search's budget. | It remembers who has none, and the budget counts changes. |
| 30,000 tuples with conditions took 0.40 s | It did not recur. They took 0.27 to 0.35 s. | Unchanged. |
| Seed 2 went on to fail because a join was told to wait for a copy | The fuzzer was wrong. | It sweeps and sends again, as a node does. |

Seeds 0 to 2 now pass. Reading the code for the same claim, we found that writing a tuple again read its old context, which no limit counts. Now a context is read only if it must equal the new one, or ends the request.

## An expiry behind large requests

A check from outside found 3 of about 2,900 expiries stamped 1.0 to 1.5 s late, each right behind a request of 120,000 grants, at a load of 147 to 180 on 32 cores.
The leader waited for one expiry to be applied before it proposed the next, and that one was behind the large request. By then the next large request could be in the log,
so a grant that fell due meanwhile waited for both. A piece of the sweep held up expiries in the same way. Admission control and the ledger's lock played no part.

| option | verdict |
| --- | --- |
| **Propose at every poll while something is due, without waiting for earlier entries** | Chosen. An entry that finds nothing due changes nothing, and makes no audit record. The sweep has its own task. |
| Hold a long entry back while an expiry is about to fall due | Not built. With frequent expiries it either starves large requests, bursts of revocations among them, or gives up and gains nothing. |
| Put the expiry ahead of the long entry | Not built. It would end the grant early. |

We measured release builds, with a grant expiring every 50 ms for 10 s beside one or two writers of large requests. The two builds ran at the same time, at a load of 67 to 125. Each figure is one run's worst, in ms:

| requests | stamped late, before | after | a check still allowed, before | after |
| --- | --- | --- | --- | --- |
| 120,000 grants, one writer | 180 | 51 | 245 | 209 |
| 120,000 grants, two writers | 323 | 53 | 487 | 359 |
| 250,000 tuples, one writer | 757, 739, 1,207 | 51, 51, 55 | 856, 1,019, 1,245 | 591, **1,743**, 690 |
| 250,000 tuples, two writers | 600, 1,089, 1,334 | 51, 51, 54 | 1,508, 1,198, 1,472 | **1,184**, 899, **1,083** |

One run of each build by itself, at a load of about 40, gave 643 and 1,068 ms before and 532 and 601 ms after, for a check beside one and two writers of tuples.

So an expiry now enters the log on time. It still takes effect after the request that is ahead of it, and the figures in bold break promise 15.

## What is missed

- An expiry is over 1 s late when the one request ahead of it takes that long to reach the servers, as 250,000 tuples did on a loaded machine. We have not measured that on an idle one.
- The leader learns of an expiry by applying its grant. A grant that falls due while it is itself still behind a large request can therefore wait for the next one too.
- Under a load of 75 to 100, three kinds of request at the limits held the log for 1.2 to 1.3 s: 250,000 joins with two bound stores, 250,000 offboardings, and a rename of 125,000 tuples.
  The profiles that we took, of joins and of tuples, are flat. We have not measured them on an idle machine.
- Until the sweep, a check passes over an object's absent usersets and links one by one, and its limit on work does not count them.
- SCIM offboards the tuples *on* a deleted name 50,000 at a time, and each part reads past the tombstones that the earlier ones left.
- A group's memberships are in its members' records too. SCIM therefore takes 50,000 out at each position, which it may, since a provider's request is not one write.
- A mass expiry is now one audit record, whose memory is linear in its size. Past 128 MiB a watcher gets only a count of its effects, as for `revoke_all`. Expiries used to be split so that this never happened.
- Deleted stores and unbound relations keep their passes over all tuples. They never held the log, and no index lists tuples by label.

## How each kind of removal is done

| what is removed | how | how long the log is held |
| --- | --- | --- |
| the grants and the groups of a subject, by `revoke_all` or SCIM | One mark ends the whole set. | the same for any number. A long [search for a lock-out to keep](../docs/grants.md) runs beside the log. |
| the tuples that name a subject or its usersets, by `revoke_all` or SCIM | One mark on the subject makes each count as removed, or as a tombstone. | the same for any number |
| grants and tuples that expire | One entry moves the log's clock past them all. | the same for any number |
| the context of a tuple that is deleted or written again | The whole context ends at once. | the same for any size |
| the members of a group that the identity provider deletes or replaces, and the tuples whose object it deletes | 50,000 go [at each position](../docs/scim.md). | a few milliseconds at a time, since each part is staged |
| the actions of roles that are defined again | A request is refused if its roles have over 250,000 actions in all. A single role always fits. | as long as for a request at the limits |
| the tuples of a deleted store, or of an unbound relation | The sweep removes them. | about 10 ms at a time |

The receipt of a `revoke_all` reads each membership and tuple that it removes, up to [a bound](../docs/receipts.md). That delays only its own reply, and the removal is in force meanwhile.

A receipt is computed on a separate thread from the log's, and a node that starts does not wait for it, unless it is tracing a repeated crash. The exception is the receipt of a single grant or revocation, which is computed on the log's thread if none of its searches needs over 1,024 reads.
