# A bound relation is a view

**Decision.** A relation that is bound to the directory's groups is a view of them. It must be empty when it is bound, only the directory changes it,
and unbinding empties it. [Relations](relations.md#following-the-directory) says why its tuples are stored and not computed.

**Status: stands**, but all bound stores now [share one copy](shared-memberships.md).

Nothing on this page was timed.

## The problem

[The review of a6aca4c](review-of-a6aca4c.md) showed two ways in which the tuples and the directory came apart, each on a running cluster.

- An administrator deleted a membership's tuple, and was told that this was in force. The provider renamed the group, which joins every member again, and the access was back.
- A nurse left a group while its store was unbound. The copy only added tuples, so she was still allowed once it was bound again.

Reading the code showed a third. A `join` during the copy wrote its own tuple, while the member's earlier membership of a blocked group was still waiting for its turn.

## Tuples that are there before the binding

Only the last option was built.

| option | verdict |
| --- | --- |
| The copy also deletes strays | A leaver keeps her access until the copy reaches her, in a store that claims to follow the directory. Deleting a stray can also lift a block unasked. |
| Look for strays in the binding's own entry | Unbounded: no index lists tuples by label. |
| Look in the background, and bind once none is found | Every `leave` during the search makes a new stray, so it never ends in a busy hospital. |
| Refuse a relation that has tuples, and let unbinding keep them | A store could never be bound again if a group has a space in its name, since no `delete_tuple` can spell its tuples. |
| **Refuse a relation that has tuples, and let unbinding remove them** | Chosen. The test is one reference count for each label. |

There are two prices. Unbinding now changes answers, and can lift a block on a group, so `lifts_lockout` guards it.
And a store that comes from OpenFGA with its own memberships must lose them before it is bound.

A change by hand is refused in one place, where every tuple is judged. That covers the native API, imports and OpenFGA's API. Since nothing can write such a tuple, none has an expiry or a condition.

## While the view fills or empties

Half of somebody's groups can give more than all of them, because one group grants and another is blocked. So groups within groups are copied first and removed last, and each person's memberships go together.

| for a `join` during the copy | verdict |
| --- | --- |
| Write only its tuple | What we had. It gives access that the directory does not. |
| Leave it to the copy | Three lines, but joining a blocked group would not be in force when it was acknowledged. |
| **Copy everything above the member and the group, in the same entry** | Chosen. It reads each of those memberships once in a request. |

During the removal, the tuples ahead of the cursor go on following the directory, and those behind it stay away.

An entry stays bounded, so a person who has joined over 10,000 groups is copied and removed in pieces, [by way of tombstones](bugs/binding_copies_access_before_block.md).
