# A cache that had to reload after a pause escaped its suppression

State: mended.

**How it showed.** In seeds 89067, 100507 and 225288 of the simulation, at `8ff21fac`, a cache that paused every 3.4 s was let in again, and its next pause delayed a write. No answer was wrong.

**Cause.** A node counts a short pause only when the cache tells of it. This one had fallen out of the feed's window, and left before it had told most nodes. Its successor knew of no pause.
The nodes saw that it was behind as it left, but [hold that only against a new process](reload_prolongs_suppression.md), since the fault may be a feeder's.

**Fix.** An incarnation hands its last pause to its successor, unless it has been telling of it for 500 ms. The successor tells the nodes for its own first 500 ms, however long it took to load. They then uphold the suppression that the outage had earned.

**Test.** Its tests went with suppression, which [the lease tree](../lease-tree.md) does without, so the bug cannot recur. The protocol's `however_a_server_flaps_no_write_waits_for_more_than_one_short_lease` demands that a server answers again after each pause, and that each costs a write one lease at most.

**Cost.** None.

**Review.** At first the 500 ms counted from the pause, and a load takes 1 to 4 s at full size, so the fix helped only small states. That is mended, and `so_does_one_whose_reloads_take_a_second` holds it. `a_successor_does_not_bring_up_an_old_pause` holds the other side.
By a further reading, the change alters only what a cache tells the policy, and no lease or floor.
