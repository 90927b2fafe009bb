# One wrong clock of two ended grants for good

State: mended.

**How it showed.** One node of 3 was dead, and the others had been restarted. The leader's clock was 2 days ahead for 3 s, and a grant with a day left was revoked.

**Cause.** With an even number of clocks, any time between the middle two counted as the median, so each node believed its own.

**Fix.** A node remembers the last time that was not in dispute, and runs it on by its monotonic clock. Of two halves, the one nearer to that counts. So a clock that jumps back is outvoted too, which simply taking the earlier would not do. If the halves have never agreed, the earlier counts. A leader also expires nothing before it has heard a majority's clocks.

**Test.** `of_two_clocks_the_one_that_has_not_jumped_counts` and `of_two_halves_that_never_agreed_the_earlier_counts`, in `inforce-log`.

**Cost.** If 2 nodes start with clocks that disagree, and the earlier is the wrong one, grants and tokens expire late, though [checks are refused meanwhile](slow_clock_of_two_prolongs_grants.md). The other node then raises the alert.

**Review.** By reading, a jump either way, before or after a restart, ends no grant with 2 nodes running. On real processes, a clock that was behind from the start [kept an expired grant allowing](slow_clock_of_two_prolongs_grants.md), which is mended. `there_is_no_time_to_expire_by_until_a_majoritys_clocks_have_been_heard` now holds the last sentence of the fix. [A clock that drifts](drifting_clock_of_two.md) and [a dead node's clock](dead_nodes_clock_votes.md) were mended later.
