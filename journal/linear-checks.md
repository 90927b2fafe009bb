# Linear checks

**Decision.** A check under a model builds a circuit of gates, breadth-first, and evaluates each relation on each object once. A gate is yes, no or
undecided. A cycle adds nobody by itself (the well-founded semantics). A tuple counts only if its condition holds and whatever it leads to holds, and
a [tombstone](tombstones.md) is at best undecided.

**Status: stands.**

## The problem

The first evaluator walked depth-first, and remembered only goals that were `Yes` or `No`. [The review of a6aca4c](review-of-a6aca4c.md) found three faults in it:

- A goal that met a cycle was never remembered, so every path was walked. 49 cyclic tuples from a scoped administrator made every check `too_complex`, even for a doctor with a direct tuple.
- A model that admitted a condition on a group took that group off the quick path, although no tuple had one. Checks through 1,100 teams became errors.
- A condition that failed on a link was an error even if the link led nowhere for the user. OpenFGA denies there.

Tombstones made the last two urgent, because an undecided link was not followed and would have blocked everybody.

## The search

Only the last option was built. The others were rejected by reasoning, and have no numbers.

| option | verdict |
| --- | --- |
| Refuse a write that closes a cycle | Needs a search at every write, does nothing about width or depth, and a new model can make a cycle of old tuples. |
| Stay depth-first, remember undecided goals, and forget them when a goal above them settles | The smallest change, but quadratic at worst. Depth would still be that of the first way found, so 30 units that are each other's parents would be "too deep". And the first operand could still use up the visits before the doctor's tuple was read. |
| **A circuit, explored breadth-first** | Chosen. A gate settles once and tells its readers, so each wire is crossed once. An object's own tuples are read before any link is followed, and depth is that of the shortest way. |

Breadth-first search has a fault of its own: it goes on exploring an operand whose union has settled in the meantime. Reference counts would not notice that in a cycle.
So a *survey* marks the gates that the root still waits for, whenever the work has doubled, from 128 steps on. Doubling keeps that linear, and an ordinary check ends before the first.

The price is that both sides of a `but not` are explored together. The old walk never looked at a block if the base was false.
A stranger's check can now be `too_complex` because of a huge graph of blocks, which already failed the checks of everybody who had the base.

## Cycles

A cycle used to be undecided, except among plain groups. That was safe, but a cycle among units then denied every doctor under `but not banned from unit`, though nobody was banned.
Now gates that could hold only because they hold are `No`, and only a cycle through a `but not` stays undecided. OpenFGA's suites pass as before.
"Plain group" thereby stops being a matter of meaning, and is only a way to be quick.

Finding such gates takes one linear pass. It is repeated only if a `but not` lies between two cycles, so a graph that alternates them is quadratic. The limit on steps counts those passes.

## Tuples that are not plain

| option | verdict |
| --- | --- |
| A flag in a tuple's terms | After a store's first tombstone, every tuple that a check finds would need a lookup in the table of names. |
| **One edge beside the tuple, in its home record** | Chosen. That record has nearly always been read already. Deltas and snapshots carry the edge like any other, and the tuple's expiry and terms are not touched. |

The user's groups are collected upwards with every membership taken at face value, along with the way to each. A group outside that set is `No`, whatever the conditions are.
For one inside it, only the tuples of that way are judged. If they do not all count, the check walks down from the group, through the user's own groups only.
We first meant to keep sure and doubtful groups apart while collecting. That would have evaluated all of a user's conditions in every check.

## What it costs

Measured with `inforce-lab bench models --seed 1`. Instructions are those in the index's own functions for each check, by cachegrind, with 50,000 tuples and 16,000 checks.
Times are the median p50 of 20 rounds with a million tuples, with both builds running at once on a machine whose load was over twice its 32 cores.

| dataset | instructions at a6aca4c | the first circuit | now | µs at a6aca4c | now |
| --- | --- | --- | --- | --- | --- |
| grants | | | | 0.85 | 0.89 |
| direct | 5,244 | 5,802 | 5,215 | 1.08 | 1.11 |
| hospital | 18,989 | 23,552 | 19,181 | 2.94 | 3.18 |
| github | 17,320 | 19,450 | 17,315 | 2.69 | 2.82 |
| gdrive | 16,540 | 19,021 | 15,794 | 2.17 | 2.27 |

Grants do not use this evaluator, so their 5% shows how little the times can tell. The hospital's 8% may be partly real.

We guessed that gates would cost what frames had, and the first circuit took 11% to 24% more instructions. Three changes won that back: a check keeps up to 8 objects' and
8 definitions' records, an operand that is just another relation no longer gets a union of its own, and a few readers are always inlined. The old walk would probably have gained from them too.

## What the tests found

The naive evaluator computes the well-founded model by two nested fixed points, and shares no code with the circuit. It found no wrong answer in 4.5 million checks, over 2,000 further seeds of each of three tests. The test of reasons found two wrong explanations:

- A cycle through an exclusion was explained as a block with no tuples, or with a tombstone that led only into that cycle.
- A check skips the tombstone of a link that leads nowhere, to save a cache miss. An exclusion beyond such a link then listed it as live. A recorder now has every tuple judged.

## The rules in full, as built

A check evaluates each relation on each object once, so its time is in proportion to the number of tuples that it reaches. It reads the object's own tuples first, and then follows usersets and links breadth-first.
It stops as soon as the answer is certain, and skips any branch that can no longer change the answer.
For example, under `reader: staff from unit or treats`, a doctor who treats the patient is allowed however deep or wide the tree of units is.

A branch can be true, false or **undecided**. An undecided branch stays undecided when `but not` subtracts it, and a check that ends undecided is denied.

| if the check meets | then |
| --- | --- |
| a cycle, such as two units that are each other's parent | Nothing changes. A cycle adds nobody, so it neither grants nor blocks. |
| a cycle through a `but not`, as when a document's readers are blocked from it | That branch is undecided. |
| a tombstone | That branch is undecided if the tombstone leads to this user. Otherwise the tombstone is ignored. |
| a condition that cannot be evaluated | The check is an error, but only if the tuple leads to this user and nothing else settles the answer. |

A **plain group** is a relation that admits only users and its own userset, with or without conditions. An example is `define member: [user, group#member]`.
Plain groups may nest to any depth, because a check searches them upwards from the user. As long as the user is in at most 1,024 groups, it does not matter how many groups are on an object, or inside another group.
The check looks only at the conditions and tombstones that lie between the user and a group that it needs.

In a wide check, a relation that only lists users, such as `member: staff or locum`, is also searched from the user, so the other teams are skipped. Any other userset or link takes about 0.3 µs.

A check allocates no memory unless it meets a condition, has contextual tuples, visits about 100 or more relations on objects, or has a user who is in over 1,024 of the directory's groups.

### What a scoped administrator may not add

- giving one object more than 128 usersets or links of one kind;
- adding a userset or a link that leaves its object, or any under it, below more than 20 levels of them. The longest way up counts, and if there is a cycle, each object above that leads on counts as a level;
- adding one that leaves such an object with more than 768 relations above it. Each userset and link above it counts for all the relations of the type that it leads to;
- adding a membership of a plain group that leaves a user or a group in more than 768 of them in that store, directly or through others, or with over 12,288 memberships on the way. Only relations that some relation admits as a userset count;
- adding so many, or above so many objects, that testing those limits takes over 1,000,000 reads. That is enough to move a ward of about 50,000 patients.
  A request whose new tuples all name a `user:…` without a relation gets only 10,000 reads, plus 64 for each change. That matters only if the model follows links to the type `user`, or if many of those users are each in hundreds of groups. Send smaller requests then.

Those limits keep other people's checks quick, and from failing as `too_complex`. They never apply to a deletion, and plain groups do not count as levels or as relations above an object.
