# The new leases, proofs and storage: a second reading

## From `58f6dfec` to `e54d61be`

A second reader, a model that wrote none of these changes, compared the existing tests, judges, mutants and promises by reading, and ran none of them. It did not review the new tests. The checker, the simulation's judge and the stages did not change, and no mutant was removed.

### Loosened

| test | change | for a user |
| --- | --- | --- |
| `a_site_of_any_size_refuses_nothing_when_its_relays_lose_the_nodes` | A site of over 16 servers may lapse for 450 ms. It was 124 ms with 48 servers at 2 ms, and 290 ms with 200 at 85 ms. | **Worse.** Checks wait longer, and one that may not wait is refused for longer. The bound was raised to fit [the design](../../the-pace-of-a-cache.md). |
| `a_large_site_replaces_its_links_to_a_dead_node_before_it_needs_them` | It waits 29 s and not 9. It freezes the relays, where it cut them off from the nodes. | **Worse, and a scene lost.** The bound of 160 ms is kept only by taking an easier fault, 20 s later. |
| `when_a_node_dies_with_its_relay_no_check_waits_and_writes_wait_once` | A cache has 20 s to return to its first choice, and had 6. | Load stays uneven for longer. The bounds on checks and writes stand. |
| `a_site_refuses_nothing_if_any_minority_of_nodes_fails_together_with_its_relays` | It settles for 16 s and not 12. | A site that has just started has its lifelines later. |
| `a_lease_follows_its_own_holders_delays_and_then_forgets_them` | Two tests replace it. A lone server's repeated stalls may each end in a lapse, where none did after the first. After an outage, a lease is shortest within 2.5 s and not 0.5. | **Worse** for checks on a machine that stalls, and better for writes. Forgetting a delay is stricter: 2 s and not 20. |
| `few_caches_of_a_large_site_dial_the_nodes_while_those_have_no_majority` | It allows 32 dials in a second, where it allowed 32 caches to want the nodes at once. | Not comparable. Nothing here bounds how many caches hold links. |
| `a_few_short_commands_that_are_slow_to_apply_cause_one_snapshot` | It sends 11 slow commands and not 4. | A small state may replay 1 s of work, and not 0.3. An import's 4 s is now 1 s too. |
| `a_server_that_is_cut_off_in_either_direction_is_never_stale` | A server that still hears may give the new answer for one more lease. | No harm. A stale answer still fails it. |
| The oracle's `may_lift` | It excuses a binding's alarm if any model subtracts twice, and not only the last. | Of need, since a check may pin an older model. |
| Four cluster tests of restores, and `a_restore_misses_no_healthy_server_…` | They strike off `unknown-servers` first. The helper also passes if there is none. | After a restore, removals exit with 3 until an operator acts. That replaces a false `verified`. |
| `test_sqlalchemy_applies_loader_criteria_…` | The expected failure demanded a right list. The test now demands an error for most joins. | An error in place of a wrong list. |

### Scenes lost

| tests | what is left |
| --- | --- |
| The 4 unit tests of the snapshots' pace | They went with their code. No unit test replaces them, so none holds an import's replay to 32 MiB. |
| The unit test of haste | `moves.rs` has haste after a stall, but not after the first lease. |
| Every seed of the simulation that has a site | A site has 3 slots for relays and not 2, so a seed may now be another run. |

### As strict, or stricter

| tests | change |
| --- | --- |
| The other expected failures that now pass | Their assertions stand. The one on SCIM's pages counts steps and not time. The one on a proof without the agent first waits for the passes. |
| The checkpoint's 5 unit tests, the one on need, `endings.rs`, `lifecycle.rs`, `side_effects.rs`, the import's new history and the metrics of clocks | They cover the new files, parts and counters too. |
| `races.rs`, `expiries.rs`, `rounds.rs`, `starting.rs`, `test_no_clock.py`, and those of `setup` and the chart | They reach their scenes in another way, and assert the same. |
| The oracle's follower and `gained_past_block`, and `verify` | The follower restarts from deltas, pinned checks count, and datagrams are mangled. |
| 7 mutants | They have new anchors. `deadline-is-not-held-to-the-host`, `round-of-another-region-answers` and `read-asks-no-leader` also make another edit. |

### Promises and limits

| promise | change | verdict |
| --- | --- | --- |
| 2, no stale answer, with default settings | A paused server without a clock [can be misled by a reverted node](../../own-proofs.md#a-reverted-node) in more cases than before. | **Narrowed.** The README has it as a known issue. But [the manual](../../../docs/virtual-machines.md) still opens with "never", and no assumption covers it. Neither the model nor the simulation reverts a node against it. |
| 2, at a site with witnesses | A server and two relays are never paused together, and no revert is younger than 0.2 s. | **A new assumption**, for sites that choose it. |
| Going back to 0.3 | An old agent ignores its checkpoint's deltas, and refuses checks if it must then download a large state. | **Narrowed**: not within 5 minutes of an import. No test holds that going back needs no download. |
| The default ceiling | A new cluster's suits 10.7 GB of shared memory, and not 5.4. | **Narrowed.** On a smaller server, the default no longer keeps writes from filling memory. |
| 16, availability of checks | A large site waits up to 400 ms for slow nodes. A machine that stalls loses its lease: [18% of its checks wait](../../the-relay-sets-the-pace.md#stalls-the-trade-off), against 0.7% before, in virtual time. | The words stand, but more checks wait. |
| Checks without a clock | They need UDP, a node takes only so many, and an SDK or agent of 0.3 waits for a renewal. An eavesdropper can count checks and read the log's position. | **New limits.** Old SDKs get slower. |
| 17 and 18, a node's return | A node that has just started turns writes away until it has caught up. A killed leader [served again after 6.8 s against 3.8](../../base-and-deltas.md), in one run. | **Narrowed** for a client that knows one node and never retries. |
| 15, expiry | With witnesses, a check that may not wait is refused up to 25 ms earlier. | **Narrowed** slightly. |
| H4, the founding wait | A cache asks its relays every 1 to 1.5 s and not every second, and a large site asks a lifeline as rarely as once in 20 s. | The wait of 10 s stands, with less margin. A large site leans on its relays. |
| Room | An agent takes a tenth more memory while it loads. A node's disk needs 2.5 bases and not 2, and 3 more in a catch-up and not 2. | **Higher needs.** |

[Where the promises end](../../../docs/not-promised.md) still says that a restore misses a server that has restarted since its backup. That is mended.

## After CI had refused `79a578e2`

The author of these changes lists them. [A second reader](second-reading-of-0.4.md) has judged them.

| test | change |
| --- | --- |
| The first two loosened tests above | Their old scenes and bounds are back, as [expected failures](../large_site_leaves_its_relays_slowly.md). A new test holds the lost scene to the grace period. |
| `a_release_waits_for_the_later_requests_that_an_undo_has_dropped_or_misdirected` | It stops its archiver before the restore, as its neighbours do. Its assertions stand. |
| `processes_count_exactly_what_threads_do` | It compares 25 seeds and not 920, so rare counts are compared as 0. The 3,000 seeds now go through the command, which fails if any count is lost. |
| `a_batch_that_proves_too_little_fails` | It runs the command. |
| `no_light_test_passes_a_heavy_one` | Three tests of the schedule's new rule replace it. |
| The mutants `disbanding-lifts-a-block` and `suspend-misses-typed-user` | They have new anchors. |
