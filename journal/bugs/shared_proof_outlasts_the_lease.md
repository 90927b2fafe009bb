# A request's checks could miss a later write for up to 100 ms, on a machine that was not paused

State: mended.

**How it showed.** By reading. The manual says that checks which share a proof also reflect writes that are acknowledged during the request, unless the machine is paused. Let the agent stall, its lease of 30 ms run out, and a revocation return. A check of an earlier request then still allowed.

**Cause.** Such a check went by the region's deadline. Where no clock is trusted, that only says that the cache is well, and lasts for at least 100 ms after each lease (K5).

**Fix.** Every such cache publishes a warrant, with or without witnesses, and that has the lease's true end. After it, a check makes its own proof (Q7). An agent of 0.3 publishes none, so there a proof is shared only while the deadline is over 100 ms away.

**Test.** `a_check_shares_no_proof_once_the_lease_behind_the_deadline_has_ended`, in `crates/index/tests/index/proofs.rs`.

**Cost.** Each check that shares a proof reads 17 more words. Requests share nothing beside an agent of 0.3 with short leases, or on a server so far from its relay that each lease ends on its way.
