# Without a clock, a check waits for as long as a clogged line takes

State: **open**.

**How it showed.** An independent tester of the core let the queue on a server's line to the nodes grow gradually, until a round trip took 5 s. The server trusted no clock, as a guest does by default. Checks then blocked for up to the whole round trip, even with a wait of 0 or `wait_ms: 100`, where [the manual](../../docs/refusals.md#how-long-a-check-can-block) allows only the rest of the lease on top. The answers were right. But a healthy neighbour was not asked, and `/readyz` passed, so nothing took the server out of service. With a steady clock, checks were refused or went to the neighbour at once.

**Cause**, by reading. `published_deadline` in `crates/cache/src/rounds.rs` moves the deadline 100 ms on for every usable lease, however old its request is, and a distant cache asks every 50 ms. So the lease never seems to end. `see_through` in `crates/worker/src/cache/refused.rs`, and the branch for `Unconfirmed` in the agent's `Api::persist`, rely on that end, and have no limit of their own.

**Likely fix.** Count a lease as a sign of life only if its request is recent. The deadline then lapses, so that checks ask their neighbours or are refused, and `/readyz` fails. Limit both loops from the start of the check, too.

**Test.** None, since it would depend on luck. We tried one that raised the delay to 2.1 s in steps of 25 ms, with datagrams blocked, and then made checks that may not wait until one was answered after more than 2 s. It showed the bug in 6 runs of 6, but took from 14 to 61 s on a crowded machine. A gap of 100 ms between two leases ends a check early, and any stall of 50 ms can make one. A single node, which leaves the cache no other relay to move to, did not help.
