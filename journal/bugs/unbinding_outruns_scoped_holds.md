# Unbinding or deleting a bound store did not wait for a scoped server's sessions

State: mended.

**How it showed.** An independent tester of the core unbound a store that a scoped server held. The write returned after 0.04 s, and the session that it took away closed after 0.6 s. The server's other sessions ended too, as `not_current`. The receipt does count the server as unheard.

**Cause.** A changed binding counts as a new scope, so the server never applies that entry, and loads afresh (O2). Its holds end with the old state, and it sends no tally for them.

**Fix.** If a server is unheard and anybody has a scope, a write that may change a binding waits 1.25 s, which is all the time that a session can have (L6). The receipt still counts the server as unheard, and so is `unverified` (L7).
A last tally from the leaving cache would let the write return sooner. But a server behind a scoped relay hears of the change only after that relay has loaded afresh, when the write is already in force.

**Test.** The cluster's `a_write_that_ends_a_binding_gives_a_scoped_servers_session_its_time`.

**Cost.** Such a write's reply comes up to 1.25 s later. The change is in force no later.

**What remains.** [The server's other sessions end too](reload_ends_every_hold.md).
