# The lease that `status` showed was shorter than the one that a write waited for

State: mended.

**This changes which lease is reported, and no write waits less for it.** A server that is cut off just after a burst still holds writes up for as much as 500 ms.

**How it showed.** Such a server [held writes up for 0.4 s](../runs/release-0.1.md), although its last lease was 100 ms. Promise 5 allows one lease, which the guarantees defined as the server's last.
The definition was then changed to the longest lease that had not ended. That was a weaker promise, and no fix.

**Cause.** A burst lengthens leases to 500 ms, and a rescue to 200 ms. A renewal does not replace an earlier lease (N1), so a write had to wait for that one, while `status` showed the shorter.

**Fix.** `status` gives, for a cache and for a relay, the time from its latest renewal until all its leases end. That is never less than what is left of them, and it stays once the holder has fallen silent.
An earlier fix made each renewal last as long as the leases before it. That rule went with [the lease tree](../lease-tree.md), which so brought the bug back.

To shorten the wait, a node would have to end the earlier lease sooner. It could do that only on the cache's word that it has given that lease up, which would be a new safety rule. We did not try it, since the wait was always within a lease that the server really held.

**Test.** The protocol's `after_a_burst_status_shows_how_long_a_write_would_wait_for_a_cache`. Without the fix it shows 25 ms, in virtual time, while a write waits 480 ms.

**Cost.** None. The figure now includes what a relay adds to a lease, such as 60 ms for a server that goes by its host's clock.
