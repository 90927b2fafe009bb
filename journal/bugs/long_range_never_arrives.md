# A range that took over 30 s to send was never delivered

State: mended.

**How it showed.** One request of 30 MB went to a server that got 600 kB a second. After 134 s it had been sent 79 MB, and still refused.

**Cause.** One timeout covered the whole write, and a range cannot be resumed.

**Fix.** Each [piece](catching_up_never_ends.md) has a timeout of its own.

**Test.** `a_range_may_take_minutes_as_long_as_it_moves`, in `feed/src/feed/pieces.rs`, fails with one timeout for the whole range. That is a node's link to a relay. A relay sets no time for sending a range to a cache.

**Cost.** None.

**Review.** By reading, a cache that takes nothing is still cut off after 30 s, and does not hold its server's place in the line for the allowance meanwhile. Nothing was found.
