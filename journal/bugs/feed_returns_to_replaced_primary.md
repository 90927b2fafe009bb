# The feed went back to a replaced primary, and undid a confirmed revocation

State: mended.

**How it showed.** An independent tester of the known bugs failed over, deleted a shift on the new primary, and had that confirmed. The old primary came back, the feed restarted and took it as the first of its hosts, and the nurse got in again.

**Cause.** Each run took whichever server it found for the truth. The cursor began anew with each claim.

**Fix.** The source keeps [its place in the database's history](../never-going-back.md). The feed prefers a host that has all of it. On any other it only takes access away, and goes on looking.

**Test.** `a_failover_that_loses_nothing_needs_no_operator_and_its_old_primary_gives_nothing`, and `the_feed_goes_by_its_timelines` on release 18.

**Cost.** About 100 bytes in each of a feed's requests. While a replaced primary is the only host that answers, the feed removes what was granted on its successor.
