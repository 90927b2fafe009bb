# A change of binding ends every session on a scoped server

State: open.

**How it showed.** An independent tester of the core unbound a store that a scoped server held. Its sessions in other stores ended too, as `not_current`. That errs towards denial.

**Cause.** A changed binding counts as a new scope, so the server loads afresh (O2). Holds end with the state that they were checked on.

**Fix.** None is built. Holds would have to outlast a reload, and be checked again on the new state. They would still end if it took over 1 s (L2).

**Test.** The cluster's `known_issue_an_unbinding_ends_a_scoped_servers_other_sessions`.
