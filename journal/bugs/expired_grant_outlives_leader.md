# An expired grant went on allowing for as long as the nodes could not commit

State: mended.

**How it showed.** In the case `expired_grant_outlives_leader`, the links between the nodes were cut while every server still reached every node. In `expired_grant_outlives_disks`, every node's syncs hung. An expired grant was still allowed after 30 s, and nothing would have ended that.

**Cause.** An expiry exists only as a committed entry, and a node grants leases without committing anything.

**Fix.** The new rule is [C8](../../docs/rules.md). Each lease carries its node's wall clock. A cache publishes the median of those clocks, less 750 ms, as an offset from its own clock, so the bound does not depend on the lease's length or on further news.
A check notes the earliest deadline among the edges that it reads. If that is overdue, the check is evaluated again without what is overdue, and is refused as `expiry_overdue` if its answer differs. A neighbour's refusal of this kind is passed on, and does not count as that neighbour's failure.

Withholding leases would stop the whole fleet at every long election, since at full size some expiry is nearly always due. Denying would give an answer from no position, and an expired block would allow.
Letting a node say "an expiry is overdue" would trust one node's clock and its view of the log, and would add a lease's length to the bound.

**Test.** `expiry::without_a_leader_only_checks_that_an_overdue_expiry_would_change_are_refused` covers a grant, a block and a neighbour on real processes. It replaces a test that demanded the old behaviour.
The index has `a_check_is_refused_only_if_an_overdue_expiry_changes_its_answer`, and the protocol has the tests in `expiries.rs`. `verify` has the new rule `Expiry`, and accepts the refusal only where its own model says that a grant which was due decides the answer.

**Cost.** Promise 16 gives way: a call is refused, as a whole, if one of its answers depends on an overdue expiry. A check that reads an expiring edge reads the clock a second time, and is evaluated twice while that edge is overdue. A lease reply is 6 bytes longer, and the region's format has changed.
Without a leader, one node's slow clock can delay the refusal, by 5 s at most, on a server that has heard only a bare majority of the nodes since it started.

**Review.** By reading, every path of a server ends in the one function that applies C8: workers, the agent's HTTP, AuthZEN and OpenFGA, batches and neighbours, with departures too. A server's own wall clock is never read.
[The nodes' own answers were not covered](node_answers_by_overdue_expiry.md), and [a cache could lose its clock](slow_link_stops_the_overdue_clock.md). Both are mended.
By reading, `verify` cannot fail at random on this: a stall can only make a cache's clock early, never late, the rule leaves 250 ms, and no fault moves a clock. The other tests that let a grant expire wait for the denial, and take a refusal meanwhile.
