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

## The rules in full, as built

A *kind* of tuple is a type of object, a relation and a kind of user, such as "a `user` is `blocked` on a `patient`".
A kind **can deny** if any model that the store has ever had subtracts it with `but not`, directly or through other relations.
Two subtractions cancel out, so only an odd number of them counts: if the only rule is `a but not (b but not c)`, then `b` can deny and `c` cannot. If a model can block a group, then every membership of a group can deny as well.

A kind can also deny from the start of a request that imports a tombstone of it, so a `revoke_all` in that request leaves tombstones of that kind.

A kind can stop counting as one that can deny. For that, no tuple or tombstone of the kind may be left, and no remaining model may admit it. The store notices this at the next change to its models or its binding.

| when | what happens to the tombstone |
| --- | --- |
| Its tuple had an expiry or a condition. | It keeps them. It ends at that time, and blocks only while the condition holds. |
| The tuple is written again, or its member rejoins a bound group. | It becomes a live tuple again. A `strict` write succeeds, since a tombstone is not a duplicate. |
| The tuple is deleted, or its member leaves a bound group. | It is cleared, which lifts its blocks. A `strict` deletion succeeds. |
| It is a membership of a group, and that group is blocked later. | The new block applies to the former member too. |
| A new model no longer subtracts it. | It stays, but has no effect unless a model subtracts it again. |
| A check reaches it. | It counts towards the limits on a check, as its tuple did. |
| Tuples are listed, or read through OpenFGA's API. | It is left out. `GET /v1/tuples?store=S&tombstones=true` lists only tombstones. |
| It is made. | The audit trail shows a `tuple` removed and a `tombstone` added. OpenFGA's ReadChanges shows a deletion. |
| The store is exported. | It is exported as a `write_tuple` with `"tombstone": true`, which an import restores. **A copy made through OpenFGA's API has no tombstones, and so lacks their blocks.** |

`revoke_all` of a group leaves the group's members in it. If the same request then makes them `leave`, as it does when the identity provider deletes the group, their memberships become tombstones too.

### The order of an export

- If the store is bound, the import waits until the memberships are copied before it writes a tuple that can be blocked, and needs the right `read` to do so.
- Lock-outs and tuples that can deny come first in the export, and the import keeps that order. So an import that stops halfway has lifted no block.
- No order is safe if the bound relation can itself be blocked, as in `define active: member but not banned`, and has tombstones that can deny. Such a store's export is refused with a 409.
- A tuple may both deny and be blocked, as under `a: x but not y` and `b: y but not x`. The export has such a tuple twice: among the first as a tombstone, and later as it is.
- The import stops at a tuple that can deny but that no model admits. Delete that tuple, or write a model that admits it again.

## Fine points of release 0.4

- **Which tuples can deny.** Two subtractions cancel out. If a model can block a group, then every membership can deny.
- **A tombstone** keeps its tuple's condition, takes memory, and counts towards a check's limits. Lists of tuples leave it out. A later block on a group also applies to those whose membership is a tombstone.
- **Of a bound membership.** With the right `change` you may delete or import its tombstone, which affects every bound store. A provider's removal from a group that no block names at that time leaves none. Unbinding removes the relation's tombstones with its tuples.
