# The retry of a refused write of two tuples undid a revocation

State: mended.

**How it showed.** An independent tester of clients sent a keyless write of two tuples, which was refused because they existed. Root revoked the second, and the application deleted the first. The repeat then applied, and let the revoked user in again.

**Cause.** [Only the change that the refusal named was remembered](refused_write_is_repeated.md). Once its sender had undone that one, nothing judged the others.

**Fix.** A refused write is remembered like one that applied, together with those of its changes that were still to be made. A repeat may make only those, and ones that its own sender has undone since.

**Test.** `the_repeat_of_a_refused_write_undoes_no_change_to_a_tuple_that_the_refusal_did_not_name`, in the state's `trust_tests::retries`.

**Cost.** Such a refusal looks up each tuple of the write, and takes a place in the table of changes for each that is still to be made. If that table overflows, a deliberate repeat needs a key.
