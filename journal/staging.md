# Planning beside the log, and staging the result

**Decision.** No entry does more than a few milliseconds of work. Small requests spend deterministic fuel. For any other, the leader runs the ordinary judging and planning code on a fork of the state,
logs the resulting edges in pieces that change no answer, and commits them with one small entry, if nothing that it read has changed.

**Status: stands.** [The rules](../docs/rules-writes.md#a-staged-request) say what holds. A change to a model and [a burst of revocations](#a-burst-is-one-entry-again) are still one entry. What was read [is now replicated, and the directory is staged](guards.md).

## The problem

One request of 250,000 changes held the log, and then each cache, for as long as it took, and [every lock-out and expiry waited](bugs/one_request_holds_the_log.md). So did [a short request with a long search](bugs/offboarding_from_millions_of_groups.md).
Gates, a second thread and six predictors of cost had made that rarer and shorter, but could not bound it.

## The options

| option | verdict |
| --- | --- |
| Split only the Raft entry | Replicating was a quarter of the wait. Planning and the caches' applying stay. |
| Every node plans each piece on top of the pieces before it, as [the model](staging-rules.md) does | Not built. Scopes, limits, safeguards and the search for lock-outs each judge a whole request. All would have had to become resumable, with their progress in snapshots, and to agree with their one-entry forms. |
| Shadow versions of whole records in the index | Not built. A small write would update two versions of a tree that share nodes, and neither could say alone what is garbage. |
| **The leader plans the whole request on a fork, and the log holds the result** | A staged request means what a small one does, since the same code runs. Followers plan nothing. G3 comes free, since no piece reads another. |

The price is that a conflict costs a whole plan, about 0.1 s for 250,000 changes, though only the edges that differ are staged again. [Rule G7](starved-requests.md) bounds how often that happens.

## How the parts came out

**Two deadlines.** A node of a set already listed expiries for the keys that have one. The second deadlines follow in the same list, and count in the same byte, so a check of lasting edges reads what it did, and old snapshots load unchanged.
One place took a set's existence for a fact: `decide` would have locked out somebody whose suspension was only staged.

**Ids.** A plan needs real ids, since the name of a tuple's terms is made of ids. Translating provisional ones, and reserving ranges, were both thought through. Storing the new names first, hidden, and then planning again was the least code.
So a request that brings names is planned twice, and three times if it has conditions.

**What was read is not replicated.** Logging it would take 80 MB for a search through 10 million groups. Only the leader watches, and the commit names the position up to which it has looked. That needs one Raft round without other writes.
A Bloom filter in the commit would spare that round, but fills up for just the requests that need it.

**Not every change to what was read is a conflict.** A scan that only finds what to remove, or that counts towards a limit, is spoilt only by additions. Otherwise a steady stream of expiries, which may never wait, would keep a large offboarding from ever committing.

**A set that ends whole** cannot be said with second deadlines, since the mark on its root would end the staged additions too. The commit itself ends up to 1,000 large sets. Beyond that, each edge is staged.

**A short request with a long search needs no stage.** Its one entry carries the verdict and whom to keep locked out, so any number can be searched at once. The same was built for a provider's deletion, and removed:
that gives up after 20,000 memberships and suspends its user, so it never has a long search.

**Fuel** is counted where a scan takes a step, so it covers every search, even future ones. Once it has run out, scans end at once and the result is thrown away. Two limits stopped at the first crowded entry of a hash table,
which would have made nodes spend different amounts, and so disagree on whether an entry applied. The oracle's follower, which keeps restarting from snapshots, must spend just what the leader does.

**The predictors stay, for replay only.** An entry of 0.1 that was taken for cheaper than it was applied nothing, so its outcome depends on them.

**The directory hears of a large request after its commit**, 2,000 changes to a sweep. A provider's operation runs those sweeps first. Removals used to go ahead, until a second reader saw that deleting `ana` could offboard a new group `Ana`. The same reader saw that the table of repeats dated a change by its sweep, which could let a retry undo a revocation. It now takes the commit's position. For those moments, a user whom the request deactivated by hand is locked out but still shown as active.

## What the oracle found

Both bugs were in names that a stage stores without edges.

- A label that was dropped during a stage kept its name, so the next model found a label that did not exist. The names of plans' records now go at once.
- An explanation found a hidden name through the evaluator's own lookup, and could not spell it.

The 20 mutants of staging in `xtask/mutants.toml` were put into one build, behind a switch, and each failed the state's tests of stages.

## Figures

Release builds, on a machine at a load of 60 to 170, so all are the CPU time of one thread. These are 3 runs on an empty state, without the log, receipts or audit trail.

| 250,000 changes | as one entry | staged: the longest entry | its commit | all its entries | planning, at the leader | bytes in the log |
| --- | --- | --- | --- | --- | --- | --- |
| grants, with 312,000 new names | 187 to 233 ms | 2.3 to 2.8 ms | 0.2 ms | 277 to 326 ms | 230 to 288 ms | 2.0 times as many |
| their revocations | 206 to 211 ms | 1.1 to 1.2 ms | 0.3 ms | 194 to 212 ms | 118 to 130 ms | 1.5 times |
| joins of one subject | 212 to 242 ms | 11.3 to 11.6 ms | 0.1 ms | 363 to 406 ms | 223 to 260 ms | 2.8 times |

The joins' longest entry was a surprise. When a long pin ended, the next batch freed all the garbage that it had kept. A batch now frees a bounded part. In 3 more runs, under a load with which one entry took 230 to 438 ms,
the joins' longest entry took 2.8 to 4.3 ms, the grants' 3.6 to 4.8 ms and the revocations' 1.7 to 1.9 ms.

That subject's `revoke_all` took 9 to 10 ms as one entry. Now it runs out of fuel after 1.9 to 2.3 ms, and applies in 0.3 ms once it has been searched. Fuel bounds the first, and the second reads at most 2,000 of its groups.

## A burst is one entry again

At first every long request was staged. With 1,200 servers on one quiet machine of 32 cores, a burst of 20,000 revocations then took 850 to 2,200 ms, where 0.1 took 260 to 460, in 3 alternating runs.
Each change took 6.5 to 10.7 bytes instead of 4.2, and healthy servers refused in 2 of the 3 runs. Other changes had also come in between, so staging is not proved to be the only cause. But it has every cache write each edge twice, and on a node alone that had looked cheap.

So a request of only `revoke` changes, up to 25,000 and 2 MiB, is one entry, with fuel in proportion. If a scope makes that run out, it is staged after all. By the table above it holds the log for about 20 ms.

## Tables that grow in steps

A table of names was copied at once when it was 75% full. Shards would have put another load into every check. Instead each batch fills a part of the next table, and readers use the old one until that is whole.
The table's pages are asked for piece by piece too, so the region's file has a hole meanwhile.

| 15 million subjects, 2,000 to a delta, one run each | before | after |
| --- | --- | --- |
| the longest delta | 413 ms | 8 ms |
| all deltas | 8.6 s | 8.6 s |
| the region's bytes for each name, on average and at most | 102 and 117 | 104 and 115 |

With 6 million, the longest was 139 to 192 ms before and 5 to 8 ms after, in 3 runs each. The first attempt began to grow the table of heads when a 16th of it was left. Two tables then existed for a third of the time, and regions were a tenth larger.

A check through one group took 239 to 372 ns before and 244 to 379 ns after, in 8 alternating runs, each the best of 30. The machine's load decided more than the build did.

The counts of mentions lie in chunks that a snapshot shares, where it used to copy 4 bytes for each name.

## What a sender sees, as built

- A burst of up to 25,000 `revoke` changes and 2 MiB is not staged, since each server would write it twice. It is one entry, and holds up other writes for about 20 ms.
- A request that needs a long search, such as a `revoke_all` of somebody below thousands of groups, is searched beside the log, and waits for no stage.
- If another write changes what the leader has read for a request, it works that request out again. Writes that would give access and spoil it once more wait meanwhile. Revocations and lock-outs never do.
  A request of up to 4,000 changes is first tried as one entry instead.
- If the leader is lost, no piece counts, and the node sends the request to the next leader.
- One request is staged at a time. Staging writes each fact twice, so many requests of 1,000 changes are quicker than one large one. `inforce import` sends those.
