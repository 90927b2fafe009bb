# After a skip, a provider's large request applied although its commit had refused it

State: mended.

**How it showed.** It was found by reading, while [the undo](../an-undo-is-a-skip.md) was built. The provider's token expires between the plan of a large rename and its commit, and the provider is told that it was refused. After the skip of an earlier entry, the rename had applied.

**Cause.** `commit_anew` went by the outcome that was planned, and not by the reply that the log records.

**Fix.** A recorded refusal stands.

**Test.** The state's `a_providers_staged_request_that_was_refused_at_its_commit_stays_refused`.
