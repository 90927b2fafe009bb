# A change of binding amid other writes ends every session on a scoped server

State: open, in part.

**How it showed.** An independent tester of the core unbound a store that a scoped server held. Its sessions in other stores ended too, as `not_current`. That errs towards denial.

**Cause.** A changed binding counts as a new scope, so the server loads afresh (O2). Holds ended with the state that they were checked on.

**Fix.** They now wait for the new state, for as long as L2 allows. If the change of binding is the only entry between the two states, they are checked again, and only those end that it took away.

**What remains.** With a second entry between the states, they all end. No design that loads a snapshot can do better under promise 20: the first entry may have taken a permission away and the second given it back, and that session must end.
A whole cure would send a change of binding as a delta, with the memberships that enter or leave the scope. That was not tried. Holds also end if the load takes about 1 s, or if they rest on over 200,000 stretches of the index.

**Tests.** The cluster's `a_change_of_binding_spares_a_scoped_servers_other_sessions_if_no_entry_is_beside_it`, and `known_issue_an_unbinding_amid_other_writes_ends_a_scoped_servers_other_sessions`.
The first can force neither a quick reload nor a quiet log. It tells from the snapshot's position and the clock whether a round had both, and fails if the first such round ends the session.
