# One copy of the memberships for all bound stores

**Decision.** The directory's memberships are tuples under one pair of labels that belongs to no store, and each bound store's models read that pair.
A prefix hides the names of other groups, and not their effect. Stores that release 0.1 bound keep their own copies.

**Status: stands.** It replaces the copy for each store in [a bound relation is a view](bound-relations.md), whose filling and emptying now serve the one copy.

## The problem

Each binding wrote a tuple for every membership, inside the entry of the `join`. That is why only 2 stores could be bound, while 30 teams need one directory.

## Where the tuples live

Only the last option was built, so the others have no figures.

| option | verdict |
| --- | --- |
| Compute the tuples from memberships in each read | Tombstones need a place all the same, and every walk of a record would have to merge two orders. |
| A copy for each prefix, with only the groups under it | No filter would be needed anywhere. But a group outside the prefix can be inside a blocked group, and its members would escape the block. |
| Translate labels in the evaluator | Every check would pay for it. |
| **Shared labels in the models' steps** | Chosen. A check runs the same steps as before. In a test, a `join` adds the same bytes with 1 to 100 bound stores. |

Binding rewrites the steps of type `group` in place, and renames the records of their conditions. Compiling up to 64 models again would have held the log.

Our first plan was to let the shared labels stand in every store's list of labels. But receipts, safeguards and limits ask a label whether it can deny *in this store*, and stores call the relation by different names.
So each store keeps its own two labels, empty, to answer that.

## What is still paid for each store

A receipt checks a changed membership under each bound store's model. That is off the log's thread and within the receipt's usual budget, so with many stores a large request of `leave`s is `unverified` sooner.

## Tombstones

They are shared, and one is made if a membership can deny in any store. Where it cannot deny, a tombstone answers as an absent tuple does.

That is also why the copies of release 0.1 are not merged. One store may have cleared a tombstone that the other keeps. The union would deny somebody who was allowed, and the intersection would allow somebody who was blocked.
Replaying that release's log needs its copies anyway, so keeping them costs one branch.

## The prefix

A server that holds only some stores has the other groups without their names. It would take such a name for a stranger's, and a contextual block on that group would block nobody. So naming one is an error on every server.
A filter cannot say "starts with", so where a column could hold a hidden group that blocks, the plan fails.

## The copy, as built

The copy and the removal make 10,000 reads every 50 ms, and `inforce store list` says when the copy has finished.
Until then, the store has either all of a person's groups or none of them, so nobody has one group's access without another group's block. Somebody who is in over 10,000 groups is copied in pieces,
by way of tombstones: all that person's groups block before any gives access. A new model waits for the last piece.

Offboarding leaves a tombstone of a membership if that could deny in any bound store, and all of them then list it. A receipt follows a `join` or a `leave` through each bound store,
within one budget for them all. OpenFGA's ReadChanges shows a bound store all that has happened to the shared tuples, so read it from the start after binding.

The model still decides what the bound tuples mean. A model that stops admitting them ignores them, like any other tuples, and a contextual tuple of that relation still counts for the check that brings it.
No tuple can name a group that has a space, `#` or `:` in its name, but the members of such a group still count as members of the groups above it.

## Fine points of release 0.4

- **While the memberships are copied.** Unbinding may get a 503, and so may a request of `join`s for people who already have over 50,000 memberships in all. Send it again. The same goes for binding just after the last store was unbound.
- **ReadChanges.** After a change of binding, OpenFGA's ReadChanges refuses earlier tokens, so read it from the start.
- **A group outside the prefix.** A plan that could lose a block by leaving such a group out fails as `hidden_group`. Writing a tuple that names one needs the right `change`.
