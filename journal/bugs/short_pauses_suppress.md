# Faults that were 5 to 11 s apart got a server suppressed

State: mended.

**How it showed.** A server that paused for 0.45 s every 8 s refused for up to 4 s after each pause. That spared no write, since each suppression ended before the next fault.

**Cause.** Penalties added up across faults of any distance. That had been mended for pauses and cuts, but crashes 5 s apart still added up: each new process moved the start of its server's last outage forward, to 500 ms before its own start.

**Fix.** An outage that begins 4.75 s or more after the last starts a new account. A new process moves the last outage only once that has earned a suppression.

**Test.** Its tests went with suppression, which [the lease tree](../lease-tree.md) does without, so the bug cannot recur. The protocol's `however_a_server_flaps_no_write_waits_for_more_than_one_short_lease` demands that a server answers again after each pause, and that each costs a write one lease at most.

**Cost.** A server that fails every 5 s or more delays writes by one lease each time.

**Review.** By reading, nothing was found. The tests move the clock themselves.
