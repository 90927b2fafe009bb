# A muted server answered for longer than its adaptive lease

State: mended.

**How it showed.** Independent testing of a1a4c50e saw it with a fixed lease. [That fix](muted_server_answers_past_its_lease.md) left adaptive leases alone, and let the checker's rule `Refuse` allow them up to 2 s more. No answer was stale.

**Cause.** A relay adds the time for which it has held a request to the lease (T7). During an election that can be seconds.

**Fix.** A cache counts the time held only up to a length of 110 ms, which is the default longest lease and one turn. The checker has its old rule again. A crowded relay's leases last one round more, so that they still reach from turn to turn.

| option | verdict |
| --- | --- |
| Count none of the time held | By arithmetic, a lease of 25 ms would have 2 ms to spare in each turn. |
| The limit alone | In a crowd, leases have a round less to spare. |
| Also turns twice as often for long leases | It costs messages, and in a crowd the round sets the turns anyway. |
| **The limit, and a round more in a crowd** | Chosen. |

The test of a sudden bottleneck passes with the chosen option, and with neither of the two before it. That says little: its waits follow the phase of the pacer. With 230 µs for a message in place of 250, the code from before this fix also waits 14.8 ms where 13 are allowed, half a second later.

**Test.** `an_adaptive_lease_ends_in_time_on_a_muted_server_however_long_its_request_was_held`, in the protocol's `moves.rs`.

**Cost.** Where a round takes over about 27 ms, a silent server delays a write by one round more. A lease of 100 ms on a near server has 47 ms to spare in each turn, where it had 60. After an outage, a check that waits may need one more round trip.
