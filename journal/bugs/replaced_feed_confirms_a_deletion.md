# A feed that had been replaced confirmed a deletion that was not in force

State: mended.

**How it showed.** An independent tester of connectors froze a feed, let the second one put a new shift in force, froze that, and deleted the shift with `remote_apply`. The first feed woke, and the `COMMIT` returned while the nurse still got in.

**Cause.** That feed saw the row come and go, and had nothing to write. Only a write would have told it that it had lost its claim.

**Fix.** A batch that has touched any tuple is written, even if it adds up to nothing.

**Test.** `a_row_that_comes_and_goes_is_confirmed_only_under_the_claim`. It holds the rule, since the scene itself is a race.

**Cost.** One entry in the log for each such batch.
