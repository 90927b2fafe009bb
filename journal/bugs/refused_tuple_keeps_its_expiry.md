# A source's refused tuple kept its old expiry

State: mended.

**How it showed.** Under a model that did not admit a tuple, its row's expiry was moved into the past. The wait succeeded, with a bad row. After a rollback of the model, the tuple allowed until the feed's next retry.

**Cause.** A new expiry is a write, and the feed set a refused write aside.

**Fix.** In the same request, it deletes a refused tuple that has ended, or that is to end sooner and can only give access. It keeps one whose expiry was lengthened, so that a cluster with no room does not end a shift that was extended.

**Test.** `a_refused_tuple_does_not_keep_its_old_expiry`.

**Cost.** The tuple is missing until a retry writes it. One that can also deny has no safe side, so it stays until the first retry after its end, and counts as a bad row.
