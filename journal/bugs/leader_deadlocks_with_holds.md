# The leader deadlocked when holds closed beside bulk writes

State: mended.

**How it showed.** An independent tester of the core sent requests of 101 grants while other clients took holds and revoked them. After about 5 s the leader answered nothing. Its heartbeats went on, so no node took over, and no write succeeded anywhere.

**Cause.** The intake kept its borrow of the watch on what is in force while it asked the grantor. News of holds has the grantor and waits for the tally. A vouch has the tally and waits to write that watch.

**Fix.** The intake copies the position first. A leader that is stuck in some other such way would still keep its place.

**Test.** The node's `a_position_can_come_into_force_while_the_intake_waits_for_the_grantor`. Two earlier attempts had passed with the bug too. This one gives the intake a bulk entry on its way, without which it does not ask the grantor. The tester's load, which had stopped the leader within 6 s, ran for 120 s and 71,284 writes after the fix.

**Cost.** None.
