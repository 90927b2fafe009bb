# The retry of a refused keyless write undid a revocation

State: mended.

**How it showed.** In independent testing of a1a4c50e, an application wrote a tuple that existed, and lost the refusal's reply. Another administrator deleted the tuple, and the SDK's retry wrote it again.
The same went for deleting a block that did not exist yet. Reading then showed that a staged keyless write of over 2,000 tuples had no guard at all, even if it had applied.

**Cause.** Only writes that applied were remembered, and of staged ones only those that one entry could read.

**Fix.** [A refusal is remembered too](../openfga-retries.md), if its reason is what a tuple was. That includes the refusal of a repeat, so the 10 minutes count from the last attempt. A staged write that is too long to read is remembered by its fingerprint, and any repeat of it is refused.

**Test.** In the state's `trust_tests::retries`: `the_repeat_of_a_write_that_was_refused_as_needless_undoes_nobody_elses_change`, `a_staged_write_of_any_length_is_not_repeated_over_anothers_deletion` and `a_repeat_that_would_undo_anothers_change_is_refused_until_10_minutes_after_the_last`.

**Cost.** A refused write takes a place in the table. A deliberate repeat needs a key until 10 minutes after its last refusal, and so does a harmless repeat of over 2,000 tuples.
