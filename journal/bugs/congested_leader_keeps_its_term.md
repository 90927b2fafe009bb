# A leader behind a congested link stopped all writes, and kept the others from an election

State: mended.

**How it showed.** The leader's link was throttled to 400 kbit/s. No write succeeded for 5.1 s, although the other 2 nodes were well.

**Cause.** The leader found itself slow, but a hand-over needs a successor that has answered within 500 ms, and none had. Its heartbeats still trickled through, so no follower campaigned. Once it was answered over 1 s late, it no longer counted itself as the leader, and so did not try again.

**Fix.** A slow leader that cannot hand over resigns: it lets its term lapse as in D7, and the others elect a leader.

**Test.** The log's `a_leader_that_reaches_no_successor_soon_resigns_although_every_follower_answers`, which came with [a later fix](throttled_leader_finds_no_successor.md).

**Cost.** Writes wait for an election instead of a hand-over. They still suffer for the 3 s that a leader takes to find itself slow.

**Review.** By reading, a resignation ends only the current term, and a node that has stopped leading does not resign. A slow leader that no follower can replace resigns and is elected again every 4 s or so, at the cost of an election each time.
