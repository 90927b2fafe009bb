# A source's refused tuple kept its old expiry

State: mended.

**How it showed.** Under a model that did not admit a tuple, its row's expiry was moved into the past. The wait succeeded, with a bad row. After a rollback of the model, the tuple allowed until the feed's next retry.

**Cause.** A new expiry is a write, and the feed set a refused write aside.

**Fix.** In the same request, it deletes a refused tuple that has ended, or that is to end sooner and can only give access. It keeps one whose expiry was lengthened, so that a cluster with no room does not end a shift that was extended.

**Test.** `a_refused_tuple_does_not_keep_its_old_expiry`.

**Cost.** The tuple is missing until a retry writes it.

**A tuple that can also deny** stayed until the first retry after its end, in release 0.4. It has no safe side: to delete it lifts a block early, and to keep it grants late. A block whose lengthening was refused likewise ended early.
From the fifth edition on, the nodes take from a feed a new expiry for a stored tuple that can deny, whatever the model admits, if that may take access away. `a_tuple_that_grants_and_denies_takes_a_new_expiry_whatever_the_model_admits` shows it.
A refusal for lack of room is as it was. Such a tuple is a bad row that can deny.
