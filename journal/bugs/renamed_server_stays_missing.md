# A server that is renamed after a crash stays missing

State: open.

**How it showed.** An independent tester of leases killed an agent just after a session, and started the next with the same directory and a certificate for another name. The old name stayed missing, so every removal was `unverified` until a strike-off.

**Cause.** The record has each agent under the name that its certificate proves, so that no server can speak for another. The next agent can speak only under its own.

**Fix.** None. An agent's id is no secret, so it cannot stand in for the name. The agent would have to leave a secret in its directory, and its hash in the log. The manual names the case, and `inforce strike-off` ends it.

**Test.** `known_issue_a_server_that_is_renamed_after_a_crash_stays_missing`.
