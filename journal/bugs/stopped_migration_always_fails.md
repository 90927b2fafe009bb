# A migration that had caught up exited with 1 when it was stopped

State: mended.

**How it showed.** An independent tester of clients ended `store migrate --follow` with SIGTERM, as the manual says to. It exited with 1, so a script could not tell a whole copy from a broken one.

**Cause.** Every signal counted as a failure.

**Fix.** The command stops writing at once, and asks the source whether it has any change or model beyond the last that is in force. It exits with 0 only if it has none. Always exiting with 0 would have passed a copy that lacks a revocation.

**Test.** `migration::a_follower_that_is_stopped_succeeds_only_if_it_had_caught_up`.

**Cost.** Stopping takes up to 10 s if the source is silent.
