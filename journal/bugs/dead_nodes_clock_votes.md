# A dead node's wrong clock sided with the next wrong one, and ended grants for good

State: mended.

**How it showed.** A follower's clock was 2 days ahead for 2 s, and the node was killed. 5 s later the leader's was 2 days ahead for 3 s. No two clocks were ever wrong at once, yet 5,000 grants with a day left were revoked.

**Cause.** A silent peer's last reading ran on for ever, and kept its vote.

**Fix.** A reading is dropped once another peer is heard 2 s later.

**Test.** `a_dead_nodes_wrong_clock_does_not_side_with_the_next_wrong_one`, in `inforce-log`.

**Cost.** A leader expires nothing unless it has heard a majority's clocks within 2 s of each other.

**Review.** The fix had a fault of its own with 5 nodes. If two right clocks fell silent for 2 s, as while links come back after a cut, two wrong ones were most of those that were left, and ended grants for good.
Now the time by which grants end leaps ahead only if a majority of all the nodes' clocks have. `two_wrong_clocks_of_five_end_no_grant_while_two_right_ones_are_silent` fails without that.
The cost is that with 2 nodes of 5 down, expiries wait if the other 3 clocks were all behind, until all 3 have been set.
