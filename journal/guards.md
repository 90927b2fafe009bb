# Guards, a staged directory, and facts that expire in a stage

**Decision.** The leader logs what a plan has read, as a *guard*, so that no write stops for a commit. The directory is staged like the edges, so a provider's request is staged like any other.
A commit takes back the facts that have expired since their plan.

**Status: stands.** [The rules](../docs/rules-writes.md#a-staged-request) say what holds. It replaces three parts of [the first design](staging.md): the drain, the directory's sweeps, and a provider's one entry.

## The problems

- A commit was valid only if nothing had changed since the leader last looked. So the leader stopped all writes, lock-outs too, until the log was empty. With nodes 150 ms apart, that cost a write up to 150 ms for each large or costly request.
- A provider's large rename or change of members was one entry. Its attempts on fuel were no better, since they changed up to 50,000 members in the directory before they first paid.
- The directory heard of a large write in up to 125 sweeps after its commit, and every request of a provider waited for those, even a deactivation.
- [A check from outside](runs/promise-checks.md#relays-stages-and-filters-02915c75-and-39c7e661) saw a grant exist for about 5 ms although it had expired before its request's position.

## Committing without a drain

| option | verdict |
| --- | --- |
| The leader judges the entries that are on their way | Not built. What an entry touches depends on the state at its position. |
| The commit carries a Bloom filter of the reads, and nodes keep their latest touches | Not built. Every write would pay, and a large plan would still need the drain. |
| **The reads are logged first, and every node holds later entries against them** | Chosen. It is exact, and costs nothing while no plan is about to commit. |

The first design had rejected this, since 10 million groups would take 80 MB. That was wrong: sets that were read lie 64 to a word, so those take about 3 MB for each kind of read.
A guard's parts travel with the pieces, so a stage needs one round of the log fewer. A search that needs no stage spends on its guard the round that it spent on the drain.

Every node must drop a guard at the same entry. So changes to stores, rights and the directory are found by comparing values, where the leader used to compare pointers, which differ after a restart.
A commit of over 5,000 steps spoils every other plan unseen, since no entry has the time to compare more.

## The directory

| option | verdict |
| --- | --- |
| Apply a large request in parts, as a huge deletion is | Not built. Between two parts of a rename, the members would be in one group and the grants with another. |
| Commit the edges, and have sweeps tell the directory | What large writes had. Whoever reads the directory must wait. |
| **Build a second directory from logged amendments, and swap it in** | Chosen. The two share their memory, and small entries change both. |

The amendments are the difference between the staged directory and the one that the ordinary code gives on the fork. So no SCIM logic exists twice, and a new plan logs only what differs.
A plan that adds 100,000 members reads only their subjects, so their deactivations do not spoil it.

A request that adds members was refused as overtaken if any removal during its flight shared a slot with any of them. With 125,000 members, one removal did that 85% of the time, by calculation, and a stage makes the flight longer.
The slots of members are now asked only if that very group has lost somebody.

## Expiries

| option | verdict |
| --- | --- |
| Plan again whenever a fact has expired since the plan | Not built. A request whose grants expire one after another would starve until the last had. |
| Move the clock at the commit | Not built. It would end other grants too, which the request's audit record would then have to list. |
| **The commit lists the 5,000 edges that expire first, and takes back those that are due** | Chosen. Only if more are due is the request planned again. |

## Who waits for a spoilt plan

The checker had allowed every write 3.25 s beside a large request. With one lease and 250 ms again, `verify-large` failed: 3 additions waited 370 to 380 ms, where 360 were allowed.
A trace showed why. A plan of 50,000 mixed changes took 130 ms in the tests' build, and was spoilt 3 or 4 times. Under G6, an addition could wait for all but the first of those plans.

- Removals, which never wait, can spoil a plan. Now the search for a lock-out to keep relies only on the sets that led it to one, and no removal spoils a `define_role`.
- An addition that was already in the log could spoil the next plan. Now the job waits for one round of the log before it forks.
- What waits is now let through before each new plan. After 8 it waited to the end, until [that proved to be no bound](starved-requests.md).
- A spoilt request of up to 4,000 changes is first tried as one entry, with 3 times the usual fuel. With slow rounds, each of its attempts had made others wait far longer than applying it takes.

Planning again only the changes that a write affects would shorten the wait further. It was not built: limits, scopes and safeguards each judge a whole request, with budgets that all its changes share.

## A bug found on the way

A staged request that deactivated somebody and then offboarded them lost the deactivation, if nobody had ever been deactivated before. The second plan looked for `scim/deactivated` among the names that were not hidden.

## Pacing the pieces

Without the drain, small writes beside 250,000 changes still had a p99 of 73 to 204 ms, in 3 runs on 6 cores of a quiet machine. Beside costly offboardings it was 24 to 26 ms.
We had guessed at plans being freed under the state's lock, and had moved that. A trace showed no wait for the lock. It showed about 12 pieces in each batch, which took 20 to 50 ms to apply.
Pieces that the scheduler let go together were answered together, so its window seems to have taken their queue for the delay of the empty log.

The rows below are from 8 cores of a busy machine, on whose disk a sync often took 10 to 18 ms. Each range is over grants and revocations.

| how a job hands over its pieces | runs | small writes' p99 | the large request takes |
| --- | --- | --- | --- |
| all at once | 1 | 77 to 86 ms | 1.8 to 2.1 s |
| one every 3 ms | 2 | 64 to 132 ms | 2.2 to 2.4 s |
| one every 4.5 ms | 2 | 31 to 55 ms | 1.8 to 2.9 s |
| **one every 3 ms, and 2 on their way besides what fills the shortest round trip** | 2 | 23 to 38 ms | 1.8 to 2.3 s |

In 3 runs on 6 quiet cores, the chosen rule gave 22 to 24 ms beside grants, and 41, 42 and 101 ms beside revocations, which we have not traced. Release 0.1 gave 437 to 528 ms. But its large request took 1.0 to 1.5 s, and now takes 2.0 to 2.3.
The floor is an estimated 8 ms: two pieces on a node and then on a cache, and the write itself. The target of 20 ms is still missed here.

An offboarding's second attempt spent all 50,000 of its fuel on a search, which took 12 to 18 ms. A removal's second attempt now gets 15,000 more than its first. The p99 fell from 35 ms to 9 and 10 ms.

## Models

A change to a store or a model is still one entry. In the tests' build on a busy machine, a model of 20 relations took under 5 ms, and those near the limits 66 to 371 ms, with up to 66,000 assignments for each cache.
Staging it as edges was not built, for three reasons. Checks read a plan's entries without their deadlines. A model's id is made of its commit's position. And the store's labels would need a second copy, as the directory has.
The way there is to stage only the definitions, which nothing reaches until the store points to them.

## The oracle's rare failure

Its staged histories failed once more on a starved machine, at seed 1000000026, which then passed 636 times. Shrinking had replaced that failure by another, so its cause is not proved.
The one clock that we found in what it runs ends a search of the audit trail after 1 s, and the oracle takes a second page for an error. Its reader now has no such limit, and it prints a failure before shrinking it.

## The date of a provider's staged removal

The audit trail has it at its commit, like any staged request. Only the note that keeps a delayed request from undoing it bears the position of the stage's opening.
That is enough: a request that arrived after the opening also arrived after the removal did, so it is the later of the two. The commit's position would refuse such requests for nothing.
