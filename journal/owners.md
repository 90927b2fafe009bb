# A store's owner sees a smaller state

**Decision.** Owning a store counts only on a list of routes. There the owner is answered from a state that has only their stores, and the same goes for their receipts.

**Status: stands.** Nothing on this page was timed.

## The problem

The right `read` has no scope. So the right that the cafeteria's team needed to list its own tuples also exported the clinical store.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Each handler checks the store that its request names | A new handler that forgets leaks. It also does nothing for `permissions`, receipts or the trail, which name no store. |
| Filter each reply | Our first plan for receipts. But the search for a misspelt name stops at its first find. A find in another store, once removed, would hide one in the owner's, and so give a wrong `verified` that also tells of the other store. |
| **Narrow the state, and list the routes** | Chosen. Another store fails by the very code that a missing one does, and a route that nobody has listed refuses owners. |

Narrowing the list of stores was not enough by itself, because names are shared. A block on `menu:secrett` would be corrected to another store's `menu:secret`, so for an owner a name is in use only if their stores have it.
Reasons name the directory's groups, and the trail has requests that span stores. Each of those is confined in one place.

## The test

Searching replies for a secret name misses a changed verdict or error, and trips over a name that is only repeated from the request.
So the test sends every route some dozens of requests, adds another store, grants and groups with names near the owner's, and sends them again. The replies must be equal but for positions, tokens, waits and the state of the nodes.
It found a leak at once. Checks look their store up in the index, which cannot be narrowed, so an owner could check in any store.

## Rights on disk

`Rights` is in logs, snapshots and the trail, where a field cannot be added. Spelling ownership as a scope, such as `store:cafe`, would have promoted anybody who already had a resource of that name.
Its last field was a `bool`, which is now an enum whose first two variants have the same bytes.

## The share

An owner has the daily share of any scoped administrator. A fixed quota for each store would need a size for each, and names belong to no one store.

## Fine points of release 0.4

- **What an owner sees.** Another store seems not to exist. A request that goes beyond their stores, or names a hidden group, gets no receipt and has no dry run. The audit trail hides the id, reason and hash of a request that also did something else. Their watch ends when a store is bound, unbound or deleted, and they must then ask again.
