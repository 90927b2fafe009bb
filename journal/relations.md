# Relations: OpenFGA's models on our index

**Decision.** OpenFGA's models and tuples are stored in the same index as grants, with no new format, and a second evaluator reads them. A tuple lives
in the record of its user or of its object, depending on the kind of user, and is copied to the other end only where a model needs that.

**Status: partly replaced** by [linear checks](linear-checks.md), for the evaluator, and by [tombstones](tombstones.md), for offboarding. The storage
stands.

**The problem.** The hospital could not state "treats the patient *and* is a clinician", or "the patient has blocked this nurse". Translated generously,
grants express 437 of the 1,579 assertions in OpenFGA's tests. An application can combine checks itself, but then `revoke_all` erases the block.
Figures marked † come from [the design study](design-study.md#relations)'s prototype. The others were measured on this code, on a shared and busy machine.

## Where a tuple lives

| option | result |
| --- | --- |
| Only at the object, walking down | 34 µs (p50) in the hospital, and 227 µs on a document with 5,000 groups † |
| Always at both ends | Needs no copying, but takes 793 MB for 582, and 47 ms for 14 to apply 20,000 deletions † |
| **A home by the kind of user, and a mirror where a model needs one** | Chosen. 4.8 µs in the hospital †. A plain user's tuple is in the user's record, as a grant is; a userset or a wildcard is in the object's |

The study kept a followed link only at its object. Here the home never depends on the model, and the link is *mirrored* there. That costs one more edge
for each link. In return, expiry, the reverse index, the audit trail and `revoke_all` know one edge for each tuple, and the batch adds mirrors in one place.

## Where a plan lives

| option | verdict |
| --- | --- |
| A new space of names, and a new kind of sealed block, as the study proposed | Changes the seals, the header, and the formats of deltas, snapshots and checkpoints. Each needs a version, and agents and workers must upgrade together. |
| **Records among the actions, under names that start with NUL, with each step as 2 edges** | Chosen. Everything that carries grants carries plans, ids are freed by the same counts, and no format changes but by 7 more relations. |

The price is 2 edges to read for each step, and 3 lookups by name for each check: the store, the relation and the user's type.
A worker from before this change refuses, as `damaged`, a check whose subject has a tuple. It never answers wrongly.

## A model that follows tuples which have no mirror yet

| option | verdict |
| --- | --- |
| Copy them in the model's entry | Unbounded: no index lists tuples by label, so it reads all 60 million. |
| Accept the model as *pending*, and activate it after the copy | A write would have 2 positions. Retries, receipts, the audit's past and "in force" all assume 1. |
| **Refuse the model without remembering that, start the copy, and have the node send it again** | Chosen. The copy changes no answer, and the model applies at one position. The same pass sweeps deleted stores. |

## The evaluator

The first two points have been replaced by [linear checks](linear-checks.md).

- It keeps its own stack of 256 small frames, and reads a record again after a return. Recursion would take a thread's stack in proportion to the model's nesting times the graph's depth.
- A cycle is Kleene's *unknown*. `Yes` and `No` then hold whatever the path, so only those are remembered. Too deep is a fourth value, which only a decisive operand overrules.
- A change to a store or a model stands alone in its request. Otherwise each tuple would have to be judged against earlier changes, and one entry could compile 256 models.
- The 65th model retires the oldest, rather than being refused, because OpenFGA's clients have no way to retire one.
- A label is marked if it can *ever* deny, not only if it can *only* deny, as the study had it. A team that both reads and can be blocked would otherwise lose its block at an offboarding.

## Following the directory

| option | verdict |
| --- | --- |
| A step that reads memberships during the check | Stores nothing twice. But lists, receipts and the past would each need a second case, and `revoke_all` would lift a block on a group by removing the membership. |
| SCIM writes the tuples beside its `join` and `leave` | The least code, but an administrator's own `leave` would say "in force" and leave the access. |
| **The batch writes a real tuple with each membership** | Chosen. Everything downstream sees ordinary tuples. It costs 1 more edge for each membership and store, so 2 stores are the most. |

Only the last was built. In the request fuzzer, with 2 bound stores and 250,000 changes to a request, every entry kept to its budget; the longest, a rename
with 125,000 tuples, held the log for 0.85 to 0.98 s.

## A tuple that both grants and denies, at an offboarding

This decision no longer stands: [tombstones](tombstones.md) replaced the search.

| option | verdict |
| --- | --- |
| Spare every tuple whose label can deny | Built first. Once any team could be blocked, `revoke_all` removed nobody's membership of any team. |
| Search for a real block, but only when the provider deletes a group | Built next. It spared all of the group's tuples or none, so the members of a blocked group kept its parents. |
| **Search upwards from each tuple's object, for every offboarding** | Chosen. One rule serves `revoke_all`, the provider's deletions, receipts and the safeguard. It needs the reverse index, which also lets `revoke_all` take a group's usersets. |
| Copy the group's blocks to the person | No: a model cannot say whether a subtracted relation is a block or, as in `viewer but not editor`, a permission. The copy could keep access. |
| Keep the tuple, marked so that it evaluates to *undecided* | Not built. It alone would deny without granting. But plain groups, exports and the past would each need a second case, and every check a further lookup. |

So the membership of a team that is really blocked still stays, with what it grants. The receipt says so, and the provider cannot give that name to anybody else until an administrator has looked.

## Reasons, receipts and the past

- A reason is a recorder on the workers' own evaluator. It keeps, for each open step, only what decides that step, so its memory does not grow with the search.
- A receipt runs the same evaluator over the request laid on the state before it. Its budget does not grow with the request, unlike that for grants, since
  a burst's reply waits for its receipt: of 20,000 tuples that 2 relations read, it checks 724 and lists the rest as unchecked. That receipt took 61 ms in the test build.
- The study had the evaluator name the records that it lacks, and repeat. That takes a pass over the trail for each record. The past instead takes all that lies
  below the object, a level at a time. Which store had a name, and which models answered, are facts in the trail like any other, so the same undoing finds them.
  So are the labels that may have conditions. Asking the model of that time was wrong: it ignores a tuple with a condition that only an earlier model admitted.
- A scope for tuples is a spelling within `change_under`, because a new field in `Rights` would change the format of every old appointment.

## How fast it is

[`inforce-lab bench models`](../docs/benchmark.md#models) on a 32-core AMD EPYC virtual machine that ran nothing else. Each dataset had 3 nodes, 2 servers and 59.9 to 60.8 million tuples.
Cells list 3 turns of 300,000 checks, or the medians of 3 turns of 5 bursts. Every answer was right.

At commit 4708618, all 5 at once, which took 8 minutes and 76 GB:

| | region | check p50, µs | check p99, µs | 20,000 deletions, ms |
| --- | --- | --- | --- | --- |
| grants | 526 MB | 0.94, 0.89, 0.96 | 1.4, 1.5, 1.6 | 91, 81, 87 |
| the same as tuples | 532 MB | 1.25, 1.33, 1.35 | 2.2, 2.1, 2.3 | 113, 103, 112 |
| hospital | 2,251 MB | 3.6, 4.0, 3.4 | 8.9, 10.9, 8.2 | 114, 96, 124 |
| github | 1,302 MB | 3.7, 4.3, 3.6 | 10.1, 12.3, 9.3 | 102, 105, 125 |
| gdrive | 2,222 MB | 2.3, 2.8, 2.5 | 11.5, 13.2, 12.1 | 104, 105, 123 |

Under the 3 models p99.9 was 40 to 57 µs. A new worker's first 300,000 checks fault pages in, and their p99 was 15 to 19 µs. The worst burst took 119 ms with grants, and 331 ms with tuples.

Earlier, before groups were prefetched, at commit 72f2426, in 2 runs (the first 3 rows, and the last 2):

| | region | check p50, µs | check p99, µs | 20,000 deletions, ms |
| --- | --- | --- | --- | --- |
| grants | 527 MB | 0.93, 0.95, 0.91 | 1.6, 1.5, 1.4 | 77, 77, 84 |
| the same as tuples | 533 MB | 1.20, 1.33, 1.25 | 1.9, 2.4, 1.8 | 91, 102, 116 |
| hospital | 2,252 MB | 3.4, 3.3, 3.3 | 13.8, 13.4, 13.0 | 118, 97, 107 |
| github | 1,303 MB | 3.5, 3.3, 3.2 | 14.6, 13.4, 12.7 | 105, 91, 119 |
| gdrive | 2,222 MB | 2.2, 2.1, 2.1 | 11.0, 10.6, 10.4 | 96, 99, 127 |

The worst burst took 109 ms with grants, and 324 ms with tuples. With 400 servers and 500,000 tuples, a burst took 240 to 242 ms with grants, 241 to 281 ms with direct tuples, and 205 to 220 ms in the hospital.

**Direct tuples miss their target**, which is 10% over grants in speed. They meet it in memory. The study measured 2%, but left out finding the store and the model.

| change (on a busy machine, with 5 to 30 million tuples) | direct ÷ grants, p50 | hospital p99 |
| --- | --- | --- |
| as first built | 1.79 | 14.5 µs |
| Read a step by its place, find the plan while the subjects are prefetched, and parse by a table | 1.23 | 9.7 µs |
| Spell names in place, and hash each in one call | 1.20 | |
| Search a bucket without branches (dropped, and never committed) | 1.21 | |
| Prefetch a user's groups 16 at a time (other data: 15 to 17 µs before) | | 7.8 µs |

We expected the 3 lookups of the plan to hide wholly behind the subjects' 3 cache misses. But the profile shows the processor stalled at the prefetches themselves, probably on page walks, so only a part hides.
Remembering the plan from one check to the next would close much of the gap, but only in a benchmark: at 500 changes a second, the position moves between most of a worker's checks.
What is left to try is one record for a store's newest definitions, which would save 2 lookups and cost a write for each relation at each change of model.

**Beside OpenFGA** 1.23.0, on PostgreSQL 15 with fsync on and its cache off, at commit 72f2426: the same models and 300,000 tuples, in 3 alternating turns, with 1,000 checks over HTTP in each, one at a time. It gave the naive evaluator's answer every time.

| | worker p50, µs | agent over HTTP p50, ms | OpenFGA p50, ms | OpenFGA p99, ms | 20,000 deletions, ms | the same in OpenFGA |
| --- | --- | --- | --- | --- | --- | --- |
| hospital | 2.2, 2.2, 2.2 | 0.25, 0.26, 0.25 | 4.2, 4.8, 5.1 | not kept | 99, 80, 88 | 826, 796, 752 |
| github | 2.2, 2.3, 2.2 | 0.25, 0.24, 0.24 | 2.3, 2.5, 2.6 | 5.6, 6.3, 6.1 | 95, 91, 73 | 630, 678, 622 |
| gdrive | 1.6, 1.7, 1.8 | 0.24, 0.25, 0.26 | 2.3, 2.3, 2.6 | 8.2, 7.8, 8.4 | 90, 81, 72 | 618, 634, 613 |

The worker's p99 was 5.7 to 8.8 µs, and the agent's 0.48 to 1.16 ms. OpenFGA took each burst as 200 requests, 8 at a time. The comparison was not made at 60 million tuples.

## How we know

`inforce-lab verify` changes tuples and models [under all its faults](../docs/testing.md#real-processes-verify). At commit 8a33695 its 4 usual runs passed, with 744 faults and 4.2 million checks under models.
Of those, 52,303 were denied only for an exclusion, 300,387 only for an intersection, and 32,917 were pinned to a model that had just been retired.

150 random histories of 3 models each, with a restart in each, ask 144,000 questions under every pinned model. A naive evaluator, which iterates to a fixed
point over all objects, agrees with every one. 8,347 are allows, and 51 of the models needed a copy. The mutants in `xtask/mutants.toml` show that the tests notice
a lifted block, an ignored suspension, a model that does not wait, and an error that passes for a denial.

**Wrong guesses.** Judging a tuple first used the compiled plan. After a restart, one request could then compile every store's model while it held the log.
The request fuzzer then found a model of 63 KB that held the log for 55 ms, 5 ms over its budget: it resolved the same names 10 times, and deleting a store erased all
its plans at once. Names are now resolved once, and the sweep erases retired plans. An id derived from the position also looked unique, until imports could choose ids.

## Fine points of release 0.4

- **What a check explores.** A check evaluates each relation on each object once, and skips any branch that can no longer change the answer. A cycle neither grants nor blocks. If it runs through a `but not`, its branch is undecided, and a check that ends undecided is denied.
- **A check's width** is 50,000 steps, plus 32 for each userset or link, up to 1,000,000: about 100,000 usersets. A call may take 400,000 steps beyond each check's first 256, where the steps for usersets and links count one eighth.
- **Scoped administrators** may import no tombstone, and may not leave a user with over 12,288 memberships on the way to her plain groups. Plain groups do not count towards the levels and relations above an object. Testing those limits may take 1,000,000 reads, which is enough to move a ward of 50,000 patients. If all the new tuples name single users, a request gets 10,000 reads, plus 64 for each change. A request that needs more is refused.
- **`model diff`** compares a sample of the users, and says so, if it would take over 4 million reads or 8 s. A model that waits for tuples to be indexed gets its 503 after 3 s.
- **The ops that commands send:**

| op | fields | effect |
| --- | --- | --- |
| `retire_model`, `roll_back_model` | `store`, `model` | [Retires](../docs/relations.md#changing-a-model) an older model, or the newest. |
| `supply`, `unsupply` | `store`, `relation` | Moves a relation [into the application's rows](../docs/filters.md#links-in-checks), or back. |
| `bind_groups` | `store`, `relation` | Follows [the directory's groups](../docs/blocks.md#the-directorys-groups), or stops if there is no `relation`. |
| `close_store`, `open_store` | `store` | Keeps a store that has no model yet from answering while it is [being filled](../docs/queries.md#copying-a-store), and ends that. |
| `claim_source`, `advance_source`, `drop_source` | `source` | Lets [a database](../docs/sync.md) own some relations, and keeps its cursor. |
| `add_people` | `users` | Treats up to 250 names as [a provider's users](../docs/scim.md#letter-case), for good. Exports use it. |
- **A scoped administrator's tuple** may not leave an object with over 768 relations above it, or a user or a group in over 768 plain groups.
- **Words in the code.** A *label* stands for the tuples of one store, type, relation and kind of user. A tuple's *terms* are its condition's name and its own context. Its *home* is the record that holds it: a plain user's, or else the object's. A *mirror* is a copy at its other end.
