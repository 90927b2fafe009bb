# A muted server answered a little longer than its fixed lease

State: mended.

**How it showed.** `verify-sites-fixed` and then `verify-fixed` broke `Refuse`. In the first, a server with `--lease 500ms` was muted while all nodes were without a leader, and answered 16 checks 503 ms later. No answer was stale.
The second failed at 177 s. In a later run, its seed muted the same server at 174 s, just after the leader began to be replaced.

**Cause.** A muted server still hears. A relay adds the time for which it has held a request to the lease (T7), and without writes it held each for 100 ms. The cache counted 88% of those 600 ms, so it answered until 528 ms after its last word.
That took a pause in the writes, and a muting in the first 28 ms of a turn. A relay that cannot reach the nodes holds a request for longer still.

**Fix.** A cache counts no lease as longer than its fixed length, whatever a relay says and however late that arrives. So it stops at 88% of that length after its last request.

| option | verdict |
| --- | --- |
| The checker counts from the last grant | `--lease` would bound nothing that an operator can observe. |
| The relay takes the time held off | A lease that is no longer than the time held is how a cache learns that it is behind. |
| The cache cuts the lease, and that is all | By arithmetic, an idle lease of 500 ms gets down to 240 ms where it kept 328, and one of 20 ms lapses in every turn. |
| **The same, with turns twice as often for fixed leases** | It keeps 315 ms when idle, in virtual time. An idle cache costs up to twice the messages. |

**Adaptive leases keep the time held**, since an overloaded fleet lives on it, and nothing promises their length. There the checker was wrong: it counted them from the muting, so by reading, an idle lease of over 100 ms or a grant after an outage could break `Refuse` too.
It now lets a muted server use a late lease for as long as a node's status shows that to run, if it came within a turn of 100 ms, or within 2 s during a fault on nodes or relays. A server that cannot hear is judged as before.
That was [taken back](muted_server_outlasts_an_adaptive_lease.md).

**Test.** `a_fixed_lease_ends_in_time_on_a_muted_server_however_long_its_request_was_held`, in the protocol's `moves.rs`.
