# A wait succeeded while a session that its commit had taken away was still open

State: mended.

**How it showed.** An independent tester, who worked from other people's reports, deleted the shift of a nurse whose held session did not end. `inforce revoke` would have exited with 3. The wait said only that the commit was in force.

**Cause.** The feed kept nothing of a write's reply but its token.

**Fix.** The wait is [a verdict](../a-wait-is-a-verdict.md). The node itself asks what it knows of holds, up to the feed's last write, and gives closing sessions 1.25 s.

**Test.** `a_wait_fails_while_a_session_may_be_open`, which also restarts the feed and freezes the server.

**Cost.** A wait cannot tell whose sessions its commit took. So one stuck session of anybody, or one missing server, fails the waits of every source, even for a grant. A fleet without holds pays nothing.
