# A node that could not start a thread called a model invalid

State: mended.

**How it showed.** It was found by reading. Clients take `invalid_model` to hold for every attempt under an id. So a retry at such a node would say that nothing was changed, of a model that an earlier attempt had written.

**Cause.** Conditions are checked before the log, on a thread with a stack of 64 MiB. A failure to start it was passed on as the verdict.

**Fix.** That failure is now `unavailable`, so the client tries another node.

**Test.** `a_thread_that_cannot_start_makes_no_condition_invalid` in `crates/condition` holds the checker's half, and fails if that failure is called invalid. The ledger's `a_model_that_cannot_be_vetted_for_want_of_a_thread_is_not_called_invalid` holds the other half, in a process that has no memory for the thread's stack.

**Review.** A second reader found nothing, by reading.
