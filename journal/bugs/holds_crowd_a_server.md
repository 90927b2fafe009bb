# One application's holds could cost the others on its server

State: mended.

**How it showed.** An independent tester of the core found two cases at `aab1c9f3`. An application that opened many streams of holds ended another application's sessions.
And beside 30,000 unrelated holds, 2 of 8 offboardings of 20,000 people returned while a leaver's session was open. Their receipts counted that healthy server as unheard.

**Cause.** At the agent's socket each connection counted as a caller of its own. When the places were full, the quietest stream made way, whoever had the most.
A stage's commit names no edge, so the cache checked every hold again before it reported. That outlasted its lease.

**Fix.** At the socket for holds, the connections of one process are one caller's. A check notes whether it has met a staged edge, and a commit has only such holds checked again.
A change on which many holds do rest, such as a store's new model, can still outlast the lease. So the cache first sends a tally that says that it is checking, and the write waits for the next (L3).

**Tests.** The crate `http`'s `the_connections_of_one_process_to_a_socket_have_one_payer`, and the index's `a_commit_touches_only_the_holds_that_rest_on_what_was_staged`. The oracle fails if a commit misses a hold.
The cache's `only_a_write_that_touches_many_holds_is_told_to_wait_for_their_checks` and the protocol's `a_write_waits_for_a_fenced_cache_that_is_still_checking_its_holds` test the wait.

**Cost.** One process's requests at that socket share one budget of memory. A write that touches many holds waits for their checks, within L6's limit, even if it takes none away. A tally has one more number.

**Two later fixes.**

- At the agent's HTTP port, or from another namespace of processes, the kernel names no process. There a stream of holds never makes way, and a new one is refused once streams have three quarters of the places. The crate `http` tests that in `one_applications_streams_are_refused_before_they_evict_anothers`.
- While a server checks very many holds it is behind, and later writes count it as unheard. Such a removal was `verified`, and now is not (L7). The cluster's `a_server_that_is_cut_off_is_counted_as_unheard_and_ends_its_holds` demands that.
