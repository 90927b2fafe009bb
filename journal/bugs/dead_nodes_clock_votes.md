# A dead node's wrong clock sided with the next wrong one, and ended grants for good

State: mended.

**How it showed.** A follower's clock was 2 days ahead for 2 s, and the node was killed. 5 s later the leader's was 2 days ahead for 3 s. No two clocks were ever wrong at once, yet 5,000 grants with a day left were revoked.

**Cause.** A silent peer's last reading ran on for ever, and kept its vote.

**Fix.** A reading is dropped once another peer is heard 2 s later.

**Test.** `a_dead_nodes_wrong_clock_does_not_side_with_the_next_wrong_one`, in `inforce-log`.

**Cost.** A leader expires nothing unless it has heard a majority's clocks within 2 s of each other.
