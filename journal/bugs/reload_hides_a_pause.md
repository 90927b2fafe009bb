# A cache that had to reload after a pause escaped its suppression

State: mended.

**How it showed.** In seeds 89067, 100507 and 225288 of the simulation, at `8ff21fac`, a cache that paused every 3.4 s was let in again, and its next pause delayed a write. No answer was wrong.

**Cause.** A node counts a short pause only when the cache tells of it. This one had fallen out of the feed's window, and left before it had told most nodes. Its successor knew of no pause.
The nodes saw that it was behind as it left, but [hold that only against a new process](reload_prolongs_suppression.md), since the fault may be a feeder's.

**Fix.** An incarnation hands its last pause to its successor, unless it has been telling of it for 500 ms. The successor tells the nodes for its own first 500 ms, however long it took to load. They then uphold the suppression that the outage had earned.

**Test.** The protocol's `a_cache_that_has_to_reload_after_each_pause_stops_delaying_writes` and `its_successor_owns_up_to_a_pause_after_which_it_had_to_reload`, and the tests that follow each. With only this fix on `8ff21fac`, all three seeds run as before up to that reload, and pass.
The cache's `an_incarnation_takes_over_an_untold_pause_and_passes_it_on` holds the driver's part.

**Cost.** None.

**Review.** At first the 500 ms counted from the pause, and a load takes 1 to 4 s at full size, so the fix helped only small states. That is mended, and `so_does_one_whose_reloads_take_a_second` holds it. `a_successor_does_not_bring_up_an_old_pause` holds the other side.
By a further reading, the change alters only what a cache tells the policy, and no lease or floor.
