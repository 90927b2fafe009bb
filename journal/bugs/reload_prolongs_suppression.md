# A cache that reloaded behind a lagging feeder was kept out for over 5 s after its own fault

State: mended.

**How it showed.** The simulation's seed 314154 once found this, and was never written out as a test. When it was, the test failed: a later revision of the policy had brought the bug back.

**Cause.** A cache that is behind as it leaves is charged with an outage, because it has usually died. If its server had failed several times just before, that began a new suppression of 4.5 s, although the cache was only loading again.

**Fix.** The outage still counts, but its suppression begins only if the successor is a new process.

**Test.** Its tests went with suppression, which [the lease tree](../lease-tree.md) does without, so the bug cannot recur. The protocol's `however_a_server_flaps_no_write_waits_for_more_than_one_short_lease` demands that a server answers again after each pause, and that each costs a write one lease at most.

**Cost.** A server that lies about the age of its process escapes that one suppression. The limit on a server's total delay still holds it.

**Review.** By reading, nothing was found. Suppression is policy, so no answer depends on it.
