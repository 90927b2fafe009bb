# Breaking the glass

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

## A full list

Dropping the oldest access would let somebody bury one under 10,000 others. So at first a full list refused, and so did 100 unreviewed
accesses by one person. That let slow reviewers keep a nurse from a chart. Now the limit is a rate, 100 an hour for each person, which no
reviewer affects. A list of 10,000 unreviewed accesses drops the oldest of whoever has the most. So one can bury only one's own access, by
being the list's most frequent name, after days of alerts; the audit trail still has it.

The alerts read times from the replicated list. A counter on the node that took the request is lost if that node dies before
a scrape, and a count of unreviewed accesses misses one that an accomplice reviews within seconds.
