# A throttled leader found nobody to take over, and no write succeeded for 5.8 s

State: mended.

**How it showed.** In [a check from outside](../runs/promise-checks.md) of 3b7f26cd, with 5 nodes and seed 450617, the scenario `limping` throttled the leader. No write succeeded for 5.8 s, which breaks promise 17. No answer was stale.

**Cause.** The leader [resigned](congested_leader_keeps_its_term.md) only after its hand-over had failed, and that asked the followers in turn. Each question needed a new connection, which the congested link could not make, and waited 1 s for it.
In 7 throttlings the leader found itself slow after 0.5 to 1.1 s, bore that for 2 s, and searched for up to 3 s. The election then took 0.6 to 0.9 s, so a new leader came after as much as 6.6 s.

**Fix.** A slow leader looks for a successor for 500 ms in all, and then resigns. The decision has moved into the log, as `Log::step_down`.
The scenario then passed with the same seed. In 8 throttlings a new leader came within 4.2 s, and the longest time without a write was 3.2 s.

**Test.** The log's `a_leader_that_reaches_no_successor_soon_resigns_although_every_follower_answers`, in which heartbeats get through and handshakes do not.

**Cost.** A slow leader that needs over 500 ms for a handshake and a question causes an election, where it might have handed over. Writes still suffer for about 4 s.

**Review.** A second reader delayed the packets of real leaders by 170 to 300 ms. Each of the 8 that resigned did so once, and another node then led. By reading, only a minority can be slow, since the measure is the median.
But [a leader that had lately handed over did not step down at all](slow_leader_stays_for_a_minute.md).
