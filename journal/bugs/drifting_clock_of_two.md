# One clock of two that drifted kept expired grants allowing, or ended grants early

State: mended.

**How it showed.** One node of 3 was dead, and the follower's clock fell 8 s behind in steps of 0.2 s. Servers allowed for up to 8 s after an expiry. A leader that drifted ahead revoked grants early.

**Cause.** Of two clocks that disagree, [the one nearer to the last undisputed time](one_wrong_clock_ends_grants.md) counted. That time followed the earlier clock for the first 5 s, and then ran on by the node's own, drifting clock. So did a dead node's reading.

**Fix.** The last undisputed time decides only if the two parted by a jump, and then for the one that stayed where it was. If they drifted apart, neither is believed: the earlier ends grants, and servers refuse what has expired by the later. [A dead node has no vote](dead_nodes_clock_votes.md).

**Test.** `a_clock_of_two_that_drifts_neither_ends_a_grant_nor_prolongs_one` and `nor_does_one_that_goes_wrong_in_steps`, in `inforce-log`.

**Cost.** Such a drift now causes [the refusals](../../docs/limits.md#failures) of two clocks that have never agreed, until the clock is set or a third node runs.

**Review.** By reading, no drift or jump of one clock of two was found that moves the time past the right one by over 5 s. [A smaller lead](small_skew_ends_grants_early.md) no longer counts while 3 nodes run.
