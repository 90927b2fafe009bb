# A receipt did not mention an open session whose hold had lapsed

State: mended.

**How it showed.** An independent tester of the core kept the nodes from a majority for 1.6 s, which ends every hold. One application was stuck, and closed nothing. A later revocation of its user was `verified`, with no word of that session.

**Cause.** When its time to close had run out, a server forgot a hold for which no write was to blame.

**Fix.** It stays on the watchlist until it is confirmed, or a new hold needs its room. The write that takes its permission away counts it as unconfirmed at once, and waits for nothing.

**Test.** The cluster's `a_session_that_outlasts_its_lapsed_hold_counts_against_a_later_write`.

**Cost.** If an application dies between a lapse and its confirmation, one later revocation is `unverified` for a session that has ended. The agent cannot tell that from a stuck one.
