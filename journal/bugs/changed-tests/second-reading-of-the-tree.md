# Existing tests that changed with the tree, stages and reads

Somebody who wrote none of the changes since `8d965878` compared the two versions by reading, and ran nothing. The protocol's 204 tests became 117. Of those, `hostile`, `distance` and `pacing` were compared by their assertions, and the rest by their names. So were the deleted unit tests of the node and the log.

## Weaker

| test or rule | what it no longer demands |
| --- | --- |
| `Wait`, for a request of over 1,000 changes | It gets 390 ms more, which was added after a run had failed. With adaptive leases, 2,000 changes have 750 ms, as before. But the 390 ms are added to any lease, so with `--lease 500ms` the bound grew from 750 to 1,140 ms, and beside a slow server from 2,250 to 2,640 ms. |
| `Wait`, beside a request of over 10,000 changes | Every write gets 3.25 s, though no server has a fault. It had one lease and 250 ms. The extra 1 s is for holding the log, which a staged request must not do. So `verify-large`, which is new, cannot show that small writes pass a large one. |
| the counts of `caches` and `fenced`, in 6 cluster tests | With adaptive leases, `assert_counted` accepts that every healthy cache was fenced. In `every_worker_sees_a_change_on_its_first_check_after_the_acknowledgement`, 14 of 150 writes may fence one, where none could. `each_kind_of_change_has_a_command` now fixes its lease. The run with fixed leases is as strict as it was, and so are all assertions on answers. |
| `the_leader_is_relieved` | A restarted agent had to avoid the slow node. Now it need only leave it in the end. The simulation's drill still demands the former, of a cache that has a lease. |
| `Available`, when all nodes are cut from each other | Servers without a site had to answer, and now must refuse. [That is a listed defect](../split_nodes_serve_nobody.md). The test of expiry without a leader now cuts only the log's links and the vouches. |
| `Refuse`, in an outage | A server may answer for its relay's lease, which counts as 2 s if the nodes died without saying. With `--lease 500ms` it had 500 ms. `Fresh` is unchanged. |
| a hostile server's lies | All writes together could be delayed for a quarter of the time at most. That bound is gone. Each write's is far stricter: 145 ms, where it was 2 s. |
| the 15 tests of downloads and allowances | 4 replace them, and hold both former known issues to their bounds. The limit of 36 MiB a second is gone, on purpose. No test now shows that a slow range may take minutes while a stuck one is given up. |
| floods of reports | 3 tests demanded that the link be closed. One now demands only that it be slowed, to 20,000 messages a second. Lease requests had 3,200. |
| the 8 tests of admission, and that of a costly dry run | The scheduler's 7 tests cover lanes and turns at the leader. The callers' quotas in `outbox.rs`, `stager.rs` and `dry_run.rs` had no unit test. Those in `outbox.rs` and `dry_run.rs` now have. |
| the 2 tests of expiries behind one long batch | They went with the blind proposals, but a large SCIM rename is still one long entry. That is a listed defect, whose test does not look at expiries. |
| the protocol's 7 tests of learners | The tests of histories have no learner. Only the simulation and the cluster tests found a history on one. |
| 10 mutants of leases | The protocol's own tests must now catch them, in place of the simulation. So they no longer show that the simulation would find such a mistake. It must catch 14 in all, where it had 36. |
| the mutants `grant-not-atomic-with-vouching`, `reply-matched-to-the-newest-request`, `empty-lease-moves-the-deadline` and `a-hold-that-a-lease-overrides` | They are deleted, and none of the 61 new ones is named for the same mistake. Vouches, replies, empty leases and holds all remain. |

## As strict, or gone with a mechanism

| test or rule | verdict |
| --- | --- |
| suppression: 33 tests of the protocol, 3 of the cluster, 2 drills and 3 mutants | Gone with it. A flapping server may now cost writes one short lease each time, where it cost nothing after 3 faults. In return it must answer in between, and the cluster's test gives it 1 s to recover, not 2.2 s. |
| the protocol's tests of feeders, relayed leases, turns, pauses and congestion, the cache's of spare links, and the other 13 deleted mutants | Gone with the flat design, or rewritten for relays. |
| `pacing` and `distance` | Stricter: 13 ms for 26, and 4 known issues now pass. A lone cache at 800 ms is a new one. |
| the simulation's judge | As strict. A cache's lease must be backed by a majority through its relay. Rounding gets 4 ns for 2, since there are more clocks. |
| the simulation's drills | A short lease is 30 ms, where it was 100. Distance is added to each bound. Drills now begin after 21 s of calm, with an unbounded window, and other servers' checks may wait 25 ms when a node lags. Each seed draws another world, since it draws sites too. |
| the checker's leases | A server's counts as at least 110 ms, for 100, and one node's word for it suffices. The lines' length is added to `Wait`, and is 0 in the old runs. |
| the seeds of `verify` | The same, but the deck has a new card, so each deals other faults. |
| the oracle | No statement lost anything, and the old seeds have the old steps. Staged requests have seeds of their own, and never name a user that only a binding can spell. |
| `an_agent_answers_on_several_threads`, which is new | Stricter since its change: a thread needs 10 ticks, and parsing no longer counts. |
| costly SCIM requests, in 3 tests | They have 3 to 20 times as many facts, since fuel now decides what is costly. One renames its user, where it deleted her. |
| the log's gate and rests, the right of way, the second thread | Gone, and replaced by the scheduler's tests. |
| the largest request, a growing table, a misspelt removal | As strict or stricter. |
| the console's median fixed lease | 1.8 s for 2.0, since a relay grants less than it holds. |
| `page_size=0` | It now counts as absent, on purpose. |
| the SDKs' tests, and the example's load test | As strict. One names the reason `starting` in place of `suppressed`. |

## Promises whose words were narrowed

| promise | now |
| --- | --- |
| 5 | "One lease" may be a relay's, which is 100 to 450 ms or more. A server that keeps failing costs one lease each time. A one-way partition adds up to 45 ms. |
| 16 | A new defect: servers without a site refuse while no node reaches a majority. |
| 16 | A server is no longer healthy once it is 1 s behind what is due. It had 2 s for each request. A link of under 125 kB a second may refuse. |
| 18 | Loading may take longer if every node fails during a large import. |
| one request's time | A few milliseconds, for 1 s. But stores, models and large SCIM requests keep the 1 s, and the last are listed as breaking it. |

## Since that reading

The bound for a request of over 1,000 changes is again the greater of its lease's and 750 ms.

- `Available` again holds when all nodes are cut from each other, and the test of expiry again cuts every link between them.
- The 4 mutants are back, for the protocol's tests to catch.
- For `Refuse` with a fixed lease, a relay's unseen lease counts as the most that its policy asks for: 824 ms with `--lease 500ms`. It cannot be 500 ms again, since a relay must hold more than it grants. It is still 2 s with adaptive leases, and within 5 s of a fault that may have slowed a line.

The other entries under "Weaker" stand.
