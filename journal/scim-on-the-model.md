# How SCIM's state maps onto the model

**Decision.** An identity provider's deactivation makes the user a member of the suspended group `scim/deactivated`, so the provider cannot lift an
administrator's suspension. Its requests are judged in the log, which turns down a delayed one that would restore access.

**Status: stands.** A very large group is now emptied [in parts](large-removals.md#what-is-missed).

An identity provider is a second writer, and an unusual one. It sends states rather than decisions, sends them again on
a schedule, has no ids for its requests, and knows nothing of what administrators have done. Okta updates a user by a
GET and then a whole PUT, so `active: true` arrives with every change of surname. None of that may let anybody back in.
What the two providers send comes from [the design study](design-study.md#bindings-and-identity-providers); we have not run against either.

## Deactivation

| option | verdict |
| --- | --- |
| `suspend` and `resume` | No. The next routine PUT lifts an administrator's suspension. |
| the same, with the nodes noting who suspended | Every `suspend` and `resume` on the ordinary path would consult the directory, and `resume` would sometimes do nothing. |
| a second kind of suspension in the index | Clean, but it changes the region's format, the evaluator, the deltas and the checker's model. |
| **membership of a suspended group, `scim/deactivated`** | Chosen. Checks, caches, `explain` and the audit trail need no change, and `explain` names the cause. |

The choice had one hole: `revoke_all` ends memberships, and "`revoke_all`, then a few grants" is the documented way to
replace what somebody holds. It would have unlocked a deactivated person. So `revoke_all` spares that one membership, which
costs it one lookup of a name. That is all that SCIM adds to an ordinary write.

## Leaving a suspended group

A firm is offboarded by suspending its group. The provider then tidies up: it removes the members, or deletes the
group. In the plain model each of them would have their own grants back.

- *Refuse the request.* The provider retries for ever, and may stop sending anything else.
- *Keep the membership.* Resuming the group would give its grants to people who have left it.
- *End it when the group is resumed.* Every `resume` would have to look into the directory.
- *Move them to a second suspended group.* One `resume` would release them all, but the next removal suspends that group
  again, and with it those who had been released.
- **Suspend each in their own name.** Chosen. It errs towards the lock, the trail shows it, and the price is that an
  administrator must resume them one by one.

## Names

Applications check a login, so the subject is the `userName` and not our id. That makes a rename a way out of a suspension,
and a reissued name a way into somebody else's grants. We considered making the new name a member of the old, which is one
change and inherits everything. But the old name then still works, for whoever is given it next. So a rename moves the
grants, and a deletion removes them; a suspension goes with the person *and* stays on the old name.

A property test draws a provider's requests at random, among nested groups, and demands that none frees anybody whom a
suspension reached. We took out each of the three lines that carry a suspension over, and it failed each time.

## After a restore without the archive

Changes that are repeated by hand carry names, and not the provider's ids. A restored record could thus point to a name that had since gone
to somebody who was then fired, and a routine `active: true` for the first holder let the second in. A property test found nothing else of
that kind. Now a repeated rename or deletion drops the record, and the provider gets a 404 until it creates the user again.
Groups are not mended, since a repeated rename looks like an administrator's `revoke_all`.

## Where a request is judged

The node that takes a request could read the directory, work out the changes and propose them on condition that nothing has
moved. But those changes depend on suspensions too, so the condition would have to cover an unbounded part of the ledger, and
each request would wait for the fleet twice. Instead that node only reduces the dialect to five kinds of edit, and drops
passwords; every node applies those at the entry's position. The risk is that a panic there would stop all nodes at once, so
the edits are few and bounded, and another property test throws malformed patches at them.

## What it costs

One process holding a million users, each with a name and an email; the everyday build, on a very busy machine; three runs.

| | |
| --- | --- |
| memory | 770 bytes a user, so about 2.3 GB on each node for three million, and none in the caches |
| applying a creation, to the directory alone | 32 to 49 µs |
| applying a deactivation | 40 to 72 µs |
| finding a user by name | 40 to 84 µs |
| finding one by email | 58 to 71 µs |
| the last page of the whole list | 52 to 82 ms |
| creating a group of 100,000, or deleting it | 0.53 to 0.74 s, and 0.36 to 0.52 s, during which the log waits |
| removing one member, just after that creation | 37 to 58 ms for the first, and 0.02 to 3.6 ms for the next two; we did not find out why |

Emails were not indexed at first, on the guess that nobody would look one up. Entra can be set to match people by email, and
that scan took 2.7 to 3.9 s.

## A request that is held up

With no ids, a request that its sender gave up on can apply after a later one. In the first version a stale `active: true`
that sat in a paused node undid a deactivation. These options were weighed by argument; only the last was built.

| option | verdict |
| --- | --- |
| ETags | Only for providers that send `If-Match`, which we cannot demand. |
| drop a request whose connection has closed | A proxy may keep it open, and the request may have left for the leader already. |
| compare the times of arrival and deactivation | They come from two nodes' clocks, and nothing else here needs clocks to agree. |
| the node's position when it reads the request | Our first idea, and wrong twice. A paused node can catch up *before* it reads what lay in its socket. And a healthy follower may lack a deactivation that another node has just acknowledged, and would turn down the activation that follows. |
| **a position from before the request can have arrived, judged in the log** | Chosen. |

A node notes its position every 50 ms, so a gap of 250 ms between two notes shows that it was paused. A request that it reads within ten notes
of such a gap gets the position from before the gap. Any other gets a barrier, if one comes within 250 ms, which costs it one more commit.

What must not have changed since that position? With a version for each resource, two requests that add different people
to one group would turn each other down, and so might a deactivation be. So the directory remembers only when each *door*
was last closed: a login, a membership, a whole list of members. Only a request that would reopen one is turned down.
Doors are hashed into 65,536 slots, so nothing grows with the number of people who have ever left.

Left open: a stale *deactivation* still lands, which errs towards the lock; and time spent before the node, in a proxy, is invisible.

## Fine points of release 0.4

- **`active: null`** in a PUT deactivates the user.
- **A rename.** Of two facts that are alike, the one that lasts longer stays. If the user or group has tuples, the new name must be a valid id.
- **Names.** An administrator cannot give members to a present or former SCIM user. A group that an administrator made by tuples is protected like one made by `join`.
- **After a restore.** The provider sees a `join` to `scim/deactivated`. Whoever root joins to one of the provider's groups while the cluster is held becomes the provider's member, whom it can see and remove.
- **A request whose removals apply, although the rest is invalid,** gets a 200 for a deactivation, and the error for a group. If a removal in steps fails partway, a deleted group has already lost all that it held.
- **Members.** A name other than the `id` is a 400, and so is an empty list to remove. A new member whose id is no longer known is left out.
- **Searches.** A URL may end in a slash. A search's parameters have no case. One that is unknown is a 400 unless there is a `filter`. A filter may have 32 comparisons. Only `eq` on an id, a name or an email uses an index.
- **Sizes.** What it adds or renames must fit in 250,000 changes and 64 MiB, and each new member counts as 2 changes. A page holds 1,000 resources and about 300,000 members. A group that is read by its id may have 1.5 million.
