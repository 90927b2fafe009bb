# A replaced primary undid what its lagging successor had revoked

State: mended.

**How it showed.** An independent tester of the feed promoted a standby that lagged, and revoked Ana on it. She was denied. When the old primary booted, the feed moved to it, gave her access back, and reported nothing.

**Cause.** A diverged run wrote removals, but left no trace of its server in the mark. So the old primary still seemed to have all that had been in force.

**Fix.** Before a run that has diverged on a later timeline writes anything, it gives the mark that timeline, no server, and the flag that makes it ambiguous. No host then reaches it until an acceptance. Among hosts that do not, the feed prefers the latest timeline.

**Test.** `a_replaced_primary_does_not_undo_what_a_standby_that_lagged_has_taken_away`.

**Cost.** Going back to the old primary on purpose now needs an acceptance. A later run's log names the lost LSN with the new timeline.
