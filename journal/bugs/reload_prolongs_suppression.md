# A cache that reloaded behind a lagging feeder was kept out for over 5 s after its own fault

State: mended.

**How it showed.** The simulation's seed 314154 once found this, and was never written out as a test. When it was, the test failed: a later revision of the policy had brought the bug back.

**Cause.** A cache that is behind as it leaves is charged with an outage, because it has usually died. If its server had failed several times just before, that began a new suppression of 4.5 s, although the cache was only loading again.

**Fix.** The outage still counts, but its suppression begins only if the successor is a new process.

**Test.** The protocol's `a_reload_behind_a_lagging_feeder_does_not_keep_a_cache_out_past_five_seconds`.

**Cost.** A server that lies about the age of its process escapes that one suppression. The limit on a server's total delay still holds it.

**Review.** By reading, nothing was found. Suppression is policy, so no answer depends on it.
