# A wait succeeded although a bad row had left a nurse unbarred

State: mended.

**How it showed.** An independent tester of the known bugs kept the names of barred nurses as `char(8)`, which PostgreSQL pads. One transaction gave Ana a shift and barred her. She got in, and the wait's 200 counted one bad row, as it does for a harmless one.

**Cause.** The feed kept only a count of bad rows, and the node passed that on as a success.

**Fix.** The wait is [a verdict](../a-wait-is-a-verdict.md). The feed's answer names one bad row or refused tuple of each relation, and the node replies with a 412 if that relation can deny under its present models.

**Test.** `a_bad_row_fails_waits_while_it_might_keep_somebody_out`.

**Cost.** One such row fails every wait of its source until it is mended. The feed keeps a line of text for each bad row.

**What remains.** The rest of the transaction still applies, so she gets in until the row is mended. A commit with `remote_apply` has no way to fail, and returns.
