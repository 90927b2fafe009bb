# Unbinding or deleting a bound store does not wait for a scoped server's sessions

State: open.

**How it shows.** An independent tester of the core unbound a store that a scoped server held. The write returned after 0.04 s, and the session that it took away closed after 0.6 s. The server's other sessions ended too, as `not_current`. The receipt does count the server as unheard.

**Cause.** A changed binding counts as a new scope, so the server never applies that entry, and loads afresh (O2). Its holds end with the old state, and it sends no tally for them.

**Fix.** None is built. Holds would have to outlast a reload, and be checked again on the new state.

**Test.** The cluster's `known_issue_deleting_a_bound_store_takes_a_scoped_servers_hold_away`.
