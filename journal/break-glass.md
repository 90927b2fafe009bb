# Breaking the glass

**Decision.** The right to take an action in an emergency is an ordinary grant, such as `break-glass:read`. Using it gives access that expires, and
puts that access on a list for review.

**Status: stands.**

A nurse who needs a chart at 3 a.m. had to find somebody with `change`, or be given `change_under`, which lets her grant
anything to anybody, for ever, unnoticed. Nothing on this page was timed: the options differ in what they let through.

## Where the right lives

| option | why not |
| --- | --- |
| A field of `Rights` | Our first plan. `Rights` is stored in entries, snapshots and the audit chain, where no field can be added. And rights belong to single names, while this one belongs to "the nurses". |
| A second table of scopes beside `Rights` | It would need its own groups, expiry and "why". |
| One action, `break-glass`, that allows taking any other | Whoever may read in an emergency could take `delete`. |
| **An action for each, `break-glass:read`, in ordinary grants** | Chosen. One check decides it, so scopes, groups, roles and suspensions need no code. |

The person must still be appointed. Otherwise anybody with an account at the identity provider could grow the log,
which [we had just stopped](administrators.md#strangers).

## Why it is not an ordinary write

A `grant` replaces the expiry, so breaking the glass would have put an end to a permanent grant. A precondition avoids that,
but its failure tells the sender what they hold, and leaves nothing to review. So the entry holds a length of time, and each node
works out the grant at the entry's position. The audit record has both the act and the grant, so that searches and
questions about the past see it as any other.

The review list doubles as the table of idempotency keys, one set for each person. The table for changes of rights keeps 10,000 keys:
sharing it would have let anybody flush out the key of an appointment.

## In a store

**Under a model, the access is an expiring tuple, and the request is refused unless the check would then be allowed. This stands.**
[The review of a6aca4c](review-of-a6aca4c.md) found that the reply said "in force" while the store denied, since a plain grant was written and no store reads those.

| question | choice | why not the other way |
| --- | --- | --- |
| Which tuple gives a computed `reader`? | The request names its relation, as `via` | A search for any relation that works could choose `owner`. A reserved name would not fit the models that exist |
| What is the right on? | The relation that is written | A right on `reader` would let `via` be anything that implies it, with all else that this gives |
| How do nurses get it for every patient? | A grant on `patient:*` | Otherwise each of millions of patients needs a `set-parent` |
| Which store, if none is named? | The one that could answer the check | Writing a grant was the defect. Refusing would ask a nurse for a name that she does not know. It costs one lookup for each store, after the right is proved |
| Who may give the right? | Only an administrator without a scope, who may put it in a role | At first any scope sufficed. A second reader saw that the manager of a ward could then give `break-glass:owner`, and so write tuples with no scope for the store. Asking whether a store has that relation would miss a right that is given before the model is written |
| Apply, check, and undo? | No. The ledger's batch is evaluated without being applied | A refusal must leave no trace in the caches |
| A tuple with a condition on the way? | It counts as undecided, as a tombstone does | The log has no context, and must not run CEL. Giving up at any condition, as receipts do, would refuse the nurse whose shift had just ended |

Under grants no such evaluation is needed. Only a suspension denies past a grant, and it denies the right as well.

## A full list

Dropping the oldest access would let somebody bury one under 10,000 others. So at first a full list refused, and so did 100 unreviewed
accesses by one person. That let slow reviewers keep a nurse from a chart. Now the limit is a rate, 100 an hour for each person, which no
reviewer affects. A list of 10,000 unreviewed accesses drops the oldest of whoever has the most. So one can bury only one's own access, by
being the list's most frequent name, after days of alerts; the audit trail still has it.

The alerts read times from the replicated list. A counter on the node that took the request is lost if that node dies before
a scrape, and a count of unreviewed accesses misses one that an accomplice reviews within seconds.

## Fine points of release 0.4

- **Scoped administrators.** Granting a role that includes the right needs `change` too. Because the right holds in every store, once there is a store, a scoped administrator cannot move a `type:id`, or a resource with others under it, to where somebody more may break its glass.
- **A full list** drops reviewed accesses first, and then the oldest of the person who has most.
