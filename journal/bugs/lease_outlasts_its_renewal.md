# The lease that `status` showed was shorter than the one that a write waited for

State: open, in part.

**This changes which lease is reported, and no write waits less for it.** A server that is cut off just after a burst still holds writes up for as much as 500 ms.

**How it showed.** Such a server [held writes up for 0.4 s](../runs/release-0.1.md), although its last lease was 100 ms. Promise 5 allows one lease, which the guarantees defined as the server's last.
The definition was then changed to the longest lease that had not ended. That was a weaker promise, and no fix.

**Cause.** A burst lengthens leases to 500 ms, and a rescue to 200 ms. A renewal does not replace an earlier lease (N1), so a write had to wait for that one, while `status` showed the shorter.

**Fix.** A renewal now lasts at least as long as is left of the leases before it. After a burst the length so falls from 500 ms to 100 ms over 400 ms, and not at once.
The guarantees speak of the last lease again, and that is true because the last lease has grown to match the wait. An operator can now read from `status` what a write would wait, and gains nothing else.

To shorten the wait, a node would have to end the earlier lease sooner. It could do that only on the cache's word that it has given that lease up, which would be a new safety rule. We did not try it, since the wait was always within a lease that the server really held.

**Test.** That rule and its test went with [the lease tree](../lease-tree.md). After a burst the last lease can again be the shorter: 25 ms, in virtual time, while a write waits 480 ms.
`status` shows beside it what is left of all the leases. The protocol's `after_a_burst_status_shows_how_long_a_write_would_wait_for_a_cache` holds the wait to that, and fails if only the last lease counts.

**Cost.** None is known. The longer renewal ends when an earlier lease would have.

**Review.** By reading, the rule is policy alone, and cannot lengthen a lease from one renewal to the next. The second reader judges it a correction of what is reported, and no cure for a slow write, and retitled this page.
It does not hold for a cache that a write is already waiting for: one that is deaf, out of credit or nearly overdue gets ever shorter renewals, so that the wait does not grow. The lease that bounds the wait is then the last one from before those.
