# Tombstones

**Decision.** An offboarding turns each tuple that could deny into a *tombstone*, and removes the rest. A check counts a tombstone as undecided, so it
still blocks those whom it blocked, and grants nothing.

**Status: stands.** It replaces [a bounded search](relations.md#a-tuple-that-both-grants-and-denies-at-an-offboarding) for the tuples that a block
depends on.

## The problem

Under `but not`, one tuple can both grant and deny. The search kept such a tuple whole, and we relied on receipts and on guards in SCIM to make up for what it still granted.
[The review of a6aca4c](review-of-a6aca4c.md) broke both, with `may_verify: pharmacist but not may_prescribe`:

- The provider deleted the prescribers' group and got a 204, and its members went on prescribing. SCIM has no receipt in which to say so.
- The provider deleted a prescriber and created a porter with the same `userName`, who could then prescribe. The guard looked only at tuples that "can grant",
  and a relation that is subtracted anywhere was not taken for a permission.

The second was our wrong guess: that a model shows which relations are permissions. Any relation can be checked, so it does not.

## The options

None was timed against another. They differ in what they answer.

| option | gives access | leaves access | verdict |
| --- | --- | --- | --- |
| Remove every tuple | yes | no | It lifts blocks. |
| Keep what a search finds that a block depends on | no | yes | What we had. Past 100,000 reads it kept everything, and its result depended on the rest of the request. |
| Keep the search, and mend the guards | no | yes | The deleted group's members would still prescribe, unless the deletion were refused. Providers retry a refusal, and nobody reads it. |
| Search, and leave a tombstone only where a block is found | no | no | It leaves fewer tombstones. But it keeps the search and its bound, and nobody could say in advance what an offboarding does. |
| **A tombstone for every tuple whose kind can deny** | no | no | Chosen. It looks at one flag of the tuple's label, and at no other tuple. |

It is safe for a short reason. In three-valued logic, replacing *yes* by *undecided* can turn an answer into *undecided*, but never into its opposite.
And a tuple that cannot deny lies under an even number of exclusions, so removing it can only take access away.

The price is that, once a model can block a group, every removed membership leaves a tombstone. It costs memory, and a block that is later put on that group reaches the former member.
Both err towards denying, and an administrator can clear them.

## What followed from it

| question | answer | why |
| --- | --- | --- |
| How does a batch make one? | With one step on the edge beside the tuple. Every other step on the tuple removes that edge. | Writes, deletions, joins, expiries and sweeps need no case of their own, and the expiry and the condition are not touched. |
| Is it a duplicate, for a strict write? | No. | No read shows it, so a client could not understand the 409. |
| Is it there, for a strict deletion? | Yes. | "No such tuple" would tell somebody who is lifting a block that there is none. |
| What does the trail record? | A tuple removed, and a tombstone added. | A reader that knows only tuples, as OpenFGA's ReadChanges does, sees a deletion and later a write. |
| How is it exported? | As `write_tuple` with a flag. | A write and then a `revoke_all` would grant in between, and would take the person's live tuples too. |
| What if no imported model subtracts it? | Its kind is marked as able to deny. | The model that did may come back. |

## How it was checked

`inforce-lab verify` has a reference model of its own, which now counts a removed tuple only under an odd number of exclusions. A run of 60 s with 58 faults passed.
To see that the run had put tombstones to the test, we judged the same records by two wrong models. One that forgets them found 1,194 wrong answers, and one that keeps them live found 2,181.

We did not time bursts. Each write or deletion of a tuple that can deny takes one more step in the batch, and a grant takes none.

## What we had not foreseen

Groups from a provider often have spaces in their names, which no tuple can spell. Their live tuples need no export, since a binding makes them again from the directory.
Their tombstones are in no directory, so an export that left them out would lift a block. A tombstone's names are therefore read more leniently, if it has the form of a membership.
That also let `audit explain` drop the detour by which it rebuilt such tuples.

The search had a second user: the safeguard that refuses a `leave` which lifts a block. Refusing whenever the membership *can* deny would refuse every `leave` in such a store.
So the safeguard keeps a short walk up the bound groups. It has no budget, and decides only whether to refuse, never what is stored.
