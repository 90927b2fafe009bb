# A source's refused tuple kept its old expiry

State: **open** in part. What remains concerns only a tuple that both grants and denies.

**How it showed.** Under a model that did not admit a tuple, its row's expiry was moved into the past. The wait succeeded, with a bad row. After a rollback of the model, the tuple allowed until the feed's next retry.

**Cause.** A new expiry is a write, and the feed set a refused write aside.

**Fix.** In the same request, it deletes a refused tuple that has ended, or that is to end sooner and can only give access. It keeps one whose expiry was lengthened, so that a cluster with no room does not end a shift that was extended.

**Test.** `a_refused_tuple_does_not_keep_its_old_expiry`.

**Cost.** The tuple is missing until a retry writes it.

**What remains.** A tuple that can also deny stays until the first retry after its end, which is up to a minute later if the feed runs and has few refused tuples. Meanwhile it counts as a bad row, in every wait's reply.
It has no safe side: to delete it lifts a block early, and to keep it grants late. A retry at the very moment of its end would only shorten that, and not while the feed is down. To withhold the confirmation would let one bad row hold up every revocation.
The nodes would have to take a shorter expiry for a tuple that they would refuse as a new one. `known_issue_a_refused_tuple_that_grants_and_denies_keeps_its_old_expiry` shows it.
