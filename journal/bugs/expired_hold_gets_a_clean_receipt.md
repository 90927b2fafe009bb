# A session that outlasts its grant's expiry is in no receipt

State: open.

**How it showed.** An independent tester of the fixes to holds let a grant expire while its application was stuck. Its user was then offboarded. That receipt was `verified`, with nothing unconfirmed, and the session was open.

**Cause.** The hold is counted against the expiry's entry, which has no receipt, and leaves the watchlist. Only the agent's metric `holds_unconfirmed` shows it.

**Fix.** None was tried. The watchlist files only allowed answers, so it cannot tell which later write bears on one that is denied already.

**Test.** The cluster's `known_issue_a_session_that_outlasts_an_expiry_is_in_no_receipt`.
