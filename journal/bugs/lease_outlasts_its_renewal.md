# A write could wait for longer than the last lease of a server that was cut off

State: mended.

**How it showed.** A server that was cut off just after a burst [held writes up for 0.4 s](../runs/release-0.1.md), although its last lease was 100 ms. Promise 5 allows one lease, which the guarantees defined as the server's last.
The definition was then changed to the longest lease that had not ended. That was a weaker promise, and no fix.

**Cause.** A burst lengthens leases to 500 ms, and a rescue to 200 ms. A renewal does not replace an earlier lease (N1), so a write had to wait for that one, while `status` showed the shorter.

**Fix.** A renewal now lasts at least as long as is left of the leases before it. After a burst the length so falls from 500 ms to 100 ms over 400 ms, and not at once. The guarantees speak of the last lease again.

**No write waits less for this.** The promise holds as it was made because the last lease is now the one that binds, and `status` shows what a write would really wait. Ending the earlier lease sooner would need the cache's word that it has given it up, which would be a new safety rule.

**Test.** The protocol's `a_cache_that_is_cut_off_after_a_burst_delays_a_write_by_no_more_than_its_last_lease`.

**Cost.** None is known. The longer renewal ends when an earlier lease would have.
