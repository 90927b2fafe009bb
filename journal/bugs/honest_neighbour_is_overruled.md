# A handle overrules an honest neighbour, and goes back

State: **open**.

**How it showed.** An independent tester of the core cut 3 nodes off from each other just after a revocation had committed, so that only the leader had applied it. A worker's own agent reached only the two followers, and paused for 0.6 s. The handle denied at position 10, by its neighbour, refused for about 1.5 s, and then allowed at position 9, in 4 runs of 4. That breaks [promise 11](../../docs/guarantees.md#reads), though the revocation had not been acknowledged. The handle never asked that neighbour again, so a later crash of its own agent refused checks.

It takes two faults: no leader for over 2.5 s, and an agent that does not reach the former leader.

**Cause**, by reading. `Floor::overrule` in `crates/worker/src/floors.rs` takes a neighbour for a liar once a leased cache has stayed below its position for `LONGEST_HONEST_LAG`. That assumes that a lease covers all that any node had applied 2 s earlier. But without a leader, a majority goes on granting leases without the last committed entry. [The design](../waiting-and-neighbours.md) knew of this scene, and says that the guarantees state it. They except only a neighbour that lies.

**Likely fix.** Let the cache say whether the nodes have lately had a leader that could commit, and count the lag only while they have. Until then, refuse as `behind`. A liar's claim would then cost refusals for as long as there is no leader.

**Test.** `known_issue_a_handle_overrules_an_honest_neighbour_while_the_nodes_have_no_leader`. The cut must come within 150 ms of the commit, so the scene is played up to 5 times.
