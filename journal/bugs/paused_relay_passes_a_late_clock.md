# A relay that had been paused could pass on a late clock

State: mended.

**How it showed.** Independent testing of a1a4c50e found it by reading. In a forced schedule, a relay that trusts no clock lost 500 ms, and the nodes' next replies took 900 ms. Its caches' clock was then 500 ms late, so without a leader they would have allowed an expired grant for that long.

**Cause.** After a round trip of over 750 ms, a holder kept its last reading of the nodes' clocks unless the reply contradicted it. A slow reply contradicts no pause that was shorter than its own way back.

**Fix.** Only a holder whose clock is steady keeps a reading. Any other counts from the sending of its request, which is never late.

**Test.** `nor_is_its_time_late_if_the_replies_after_the_pause_are_slow`, in the protocol's `expiries.rs`.

**Cost.** On such a machine, and only while round trips take over 750 ms, checks that depend on an expiry wait from one round trip before its time.
