# After a mass expiry, a change to a model gets a 503 until the sweep is over

State: no bug.

**How it showed.** After a mass expiry, changes to a store's models got `unavailable` for about 20 s.

**Cause.** Until the sweep, a store's labels still count the tuples that have ended. A model or a binding that was judged by those counts could be refused wrongly, or warn of blocks that are gone. So it [waits](../large-removals.md#departures).

**Why it is no bug.** The refusal is retryable, changes nothing, and ends by itself, after a time in proportion to what expired. [The guarantees](../../docs/limits.md#large-removals) have said so since the wait was built.
No check, grant, revocation or lock-out waits for it, and no answer is wrong meanwhile.
