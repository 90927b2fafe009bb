# A cache that had to reload after a pause escaped its suppression

State: mended.

**How it showed.** In seeds 89067, 100507 and 225288 of the simulation, at `8ff21fac`, a cache that paused every 3.4 s was let in again, and its next pause delayed a write. No answer was wrong.

**Cause.** A node counts a short pause only when the cache tells of it. This one had fallen out of the feed's window, and left before it had told most nodes. Its successor knew of no pause.
The nodes saw that it was behind as it left, but [hold that only against a new process](reload_prolongs_suppression.md), since the fault may be a feeder's.

**Fix.** An incarnation hands its last pause to its successor, which tells the nodes of it. They then uphold the suppression that the outage had earned.

**Test.** The protocol's `a_cache_that_has_to_reload_after_each_pause_stops_delaying_writes` and `its_successor_owns_up_to_a_pause_after_which_it_had_to_reload`. With only this fix on `8ff21fac`, all three seeds run as before up to that reload, and pass.

**Cost.** None. A pause is told of for 500 ms, so one that a longer load follows still goes unpunished, and costs writes at most one lease.
