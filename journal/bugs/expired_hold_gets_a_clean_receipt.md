# A session that outlasted its grant's expiry was in no receipt

State: mended.

**How it showed.** An independent tester of the fixes to holds let a grant expire while its application was stuck. Its user was then offboarded. That receipt was `verified`, with nothing unconfirmed, and the session was open.

**Cause.** A hold was counted only against the entry that took it away, and an expiry has no receipt. A second revocation, and one after a reload, were clean for the same reason.

**Fix.** A server tells the nodes whose sessions it has [left over](../holds.md#sessions-that-are-left-over) (L7). A removal or a lock-out that may concern one counts it as unconfirmed, and as `revoked_earlier`.

**Tests.** The cluster's `a_session_that_outlasts_an_expiry_counts_against_each_removal_that_may_concern_it`, `a_session_that_outlasts_a_reload_counts_until_it_is_confirmed` and `a_later_block_counts_a_stuck_session_and_a_later_tuple_does_not`.

**Cost.** One more message on each link. While a session is stuck anywhere, every removal that is aimed at a group, a userset or a link is `unverified`. A client without an SDK that never deletes a revoked hold keeps it so until its agent restarts.
