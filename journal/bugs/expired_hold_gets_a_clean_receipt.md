# A session that outlasted its grant's expiry was in no receipt

State: mended.

**How it showed.** An independent tester of the fixes to holds let a grant expire while its application was stuck. Its user was then offboarded. That receipt was `verified`, with nothing unconfirmed, and the session was open.

**Cause.** A hold was counted only against the entry that took it away, and an expiry has no receipt. A second revocation, and one after a reload, were clean for the same reason.

**Fix.** A server tells the nodes whose sessions it has [left over](../holds.md#sessions-that-are-left-over) (L7). A removal or a lock-out that may concern one counts it as unconfirmed, and as `revoked_earlier`.

**Tests.** The cluster's `a_session_that_outlasts_an_expiry_counts_against_each_removal_that_may_concern_it`, `a_session_that_outlasts_a_reload_counts_until_it_is_confirmed` and `a_later_block_counts_a_stuck_session_and_a_later_tuple_does_not`.

**Cost.** One more message on each link. While a session is stuck anywhere, every removal that is aimed at a group, a userset or a link is `unverified`.

**Review.** An independent tester of verdicts found that a client without an SDK, which exited before it deleted its hold, kept it so for good. The agent now asks every 3 s whether that process exists. If it knows of no process and no shared stream, it forgets the session after 1 hour. The cache tests that in `a_session_without_a_stream_ends_with_its_process_or_else_in_time`.

A second reader noted that only unit and cluster tests cover L7. The harness subtracts `revoked_earlier`, so no run under faults judges it.
