# One request at the limits holds the log for over 1 s

State: mended. Large requests are now [staged](../staging.md), and so are [a provider's](../guards.md).
The test of the latter is `a_providers_large_rename_is_staged`. The rest of this page is from before.

It is mended in part. On a busy machine the request itself, and the expiries behind it, still miss their 1 s. Small writes now keep their 2 s, unless the nodes are starved of cores.
[A second attempt](#the-second-attempt) has the latest figures.

**How it showed.** On a node with 4 cores and 2 bound stores, 250,000 joins kept other writes waiting for 1.2 to 1.6 s, where 1 s is promised.
[Checks from outside](../runs/promise-checks.md), with all nodes and servers on 8 cores, saw a small write wait for 4.0 s behind requests of 250,000 changes, and an expiry arrive 3.0 s late.
No answer is wrong meanwhile, since [a check that an overdue expiry would change is refused](expired_grant_outlives_leader.md).

**Cause.** A request applies at one position, on the log's one thread, and all that follows it waits. Traces of `large`, `offboard` and `mass-expiry` showed that same wait in each, and `replay` has the load of `large`.
Nearly all of it is behind the large writes: a mass expiry and each sweep took under 0.2 s, and a `revoke_all` of a million groups 0.6 s. Four things made the wait longer than it had to be:

1. An expiry was proposed only once the leader had applied the grant. If that grant had waited behind one large request, its expiry could land behind the next.
2. A request's receipt, audit record and snapshot take 1.5 times the CPU that applying it does. They competed with the next request, which came at once.
3. A snapshot follows most large requests. Taking it waited, on the log's thread, for the reverse index to catch up.
4. About 40% of applying was waste: two trees searched for each expiry, tables and lists copied as they grew, and a label spelled out twice for each tuple.

These are the medians for 250,000 tuples with expiries, from four senders, with 5 nodes and 4 servers on 8 cores. The first build had no link-time optimization, and the second lacked the fix to snapshots.

| step | before | after |
| --- | --- | --- |
| from the leader's append until the last node begins to apply | 0.50 s | 0.23 s |
| applying, in CPU time | 1.29 s | 0.69 s |
| applying, the longest wait for a core | 1.26 s | 0.31 s |
| a cache's applying | 0.33 s | 0.21 s |
| from the append until it is in force | 3.21 s | 1.54 s |

**Fix.**

1. While one batch keeps the leader busy, it proposes an expiry every 50 ms without knowing that one is due.
2. After a command of 2 MiB or more, the next such waits as long as that one took, up to 1.5 s. Receipts, the audit trail and snapshots do without the node's raised priority.
3. A snapshot's own thread waits for the reverse index.
4. Expiries are kept in sorted runs, into which a request is merged at once. Lists get their memory at once, and each label is looked up once for a request.

**What is left.** Each cell is one run of a release build on 8 cores, whose machine ran builds on its other 24. That made all times longer than on an idle machine. The seeds are 166661 with 3 nodes, and 450617 with 5.
The earlier figures are of the same load on other occasions, and the 3.9 and 5.6 s are of the build without link-time optimization.

| case | promised | before | after |
| --- | --- | --- | --- |
| a write behind 250,000 joins, on one node | 1 s, and 0.2 s for the write | 2.1 s | **1.3 s** |
| a small write, in all four scenarios, with 3 nodes and with 5 | 2 s | up to 3.9 s | kept |
| a lock-out, where each follower has 1 core, or the agents share the nodes' 4 cores | 2 s | up to 3.2 s | **2.2 and 2.3 s** |
| an expiry in `large`, with 3 nodes | 1 s | 1.9 s | **1.1 s** |
| an expiry in `replay`, with 3 nodes | 1 s | 1.8 s | **1.4 s** |
| an expiry in `offboard` and `mass-expiry`, with 3 nodes | 1 s | 1.4 and 1.6 s | kept |
| an expiry in `large` and `replay`, with 5 nodes | 1 s | 5.6 and 3.0 s | **1.9 and 1.6 s** |
| an expiry in `offboard` and `mass-expiry`, with 5 nodes | 1 s | 2.1 and 1.7 s | kept, and **1.1 s** |

No healthy server refused in those runs, but for overdue expiries. In an earlier run of nearly the same code, expiries were 1.1 s late in `mass-expiry` with 3 nodes and in `offboard` with 5, so those margins are thin.

[Two later checks from outside](../runs/promise-checks.md) also had 8 cores, on a less busy machine. Expiries still missed their 1 s in both, and small writes kept their 2 s. Each cell gives the latest expiry of one run.

| commit | nodes | `large` | `replay` | `offboard` | `mass-expiry` |
| --- | --- | --- | --- | --- | --- |
| 61b9121c | 5 | **1.25 s** | **1.05 s** | kept | kept |
| 36e2528f | 3 | kept | **1.04 s** | kept | **1.15 s** |

On 36e2528f, with cores that the full CI shared, a write waited **1.4 s** behind 250,000 joins on one node.

The profile of applying is flat, and no function in it takes over 6%. Holding a request back until the expiries are done cannot help, since under such a load some fall due in every second.
Lower limits would refuse requests that are promised.

**Test.** Blind expiries and the log's rest went with staging, and so did their tests. The scheduler has `a_lock_out_passes_the_largest_request_which_still_gets_most_of_the_log`.
There remain the ledger's `a_large_request_copies_little`, `taking_a_snapshot_leaves_the_reverse_index_to_another_thread` and `of_many_changes_to_the_same_grants_the_last_decides_when_each_expires`. The index tests how a priority is given up, and the cluster test `receipts_the_trail_and_a_snapshot_do_without_the_nodes_priority` that each of those threads does so. The latter can fail only where a node may raise its priority.
The fuzzer had a test that was expected to fail. It held 250,000 joins to 1 s of CPU time, and the tests' build, which is slower than a release, took 1.7 s.
On a machine that keeps the 1 s, it failed on the cause instead: the request took over 4 times as long as one with a 25th of its changes. No test shows the late expiries and writes themselves.

**Cost.** Requests of 2 MiB or more get at most about half of the log's time. That includes an import's batches and bursts of 20,000 revocations, if their changes take 105 bytes each. A busy leader logs up to 20 entries a second that may expire nothing. On a node without a spare core, receipts, the audit trail and snapshots lag further behind. So they sooner fill their backlogs, at which a write gets no receipt, or waits for the trail. No format has changed.

**Review.** A second reader found no wrong answer and no panic. By reading, no batch gives the expiries one grant twice, and a known label's key has all that the label is made of.
The oracle agreed on 5,000 new histories, and the sorted map with a tree on batches of 150,000 keys. Each unit test of the sorted map, the fresh names, the rests, the blind expiries and the priority failed once its code was broken.
The random histories passed with the expiries sorted wrongly, since they are too small, so the ledger has a new test that fails then.
On a debug build, 45 requests of over 2 MiB at once were all applied within 15 s, lock-outs waited up to 0.5 s, and the log was idle afterwards. The trail's and the receipts' threads had the usual priority, and the log's kept its own.
By reading, a blind expiry ends nothing that the median clock has not reached. `the_largest_request_causes_no_election_and_no_refusal_and_is_seen_whole` passed 8 of 8 times at a load average of 75 on 32 cores, with both kinds of lease.
The fuzzer at the limits passed seed 100, and seed 101 with the node's allocator. With the C library's, which no node uses, seed 101 failed twice: a sweep took 169 and 181 ms of CPU time, where 150 are allowed.
That allocator charges a request for tidying what earlier ones have freed. The same sweeps take up to 14 ms in a fresh process, and took up to 102 ms in this one without the ledger's changes.

## The second attempt

**Cause.** With 5 nodes on 8 cores, the cores were full throughout a request, and 2 to 5 of them did work that nobody waited for: its own receipt, and the audit record, receipt and snapshot of the request before.
Lower priority had hardly helped, since Linux shares cores between sessions first, and caches have no raised priority. The node and then the caches also each wrote the same changes into an index, one after the other.

**Fix.** These apply to a command of 2 MiB or more.

1. Its receipt, audit record and snapshot wait until it is in force, for up to 1.5 s. The next such command waits until the leader has written that record, for up to 1.5 s beyond the rest. Its JSON is parsed at the usual priority.
2. A second thread looks its names up ahead of their turn, and takes other parts that share nothing with the first: the expiries, the delta's edges and the directory's groups. Ids are still given out in order on one thread, so the state does not depend on the number of threads.

At first the caches were also sent its delta while the node's own index was still applying it. That [gave a wrong answer](skipped_entry_was_served.md), and has been undone.

For requests of any size, each name that a change spells out is hashed once less, and free ids are kept as bits instead of in a heap.

**What is left.** The machine was never quiet: its other 24 cores ran builds at a load of 50 to 140, and its host took up to 27% of the 8 cores' time. Each figure is one run of a release build with tracing.
The first two figures in each of the first three rows were taken minutes apart. **The bounds were missed in most runs, and have not been measured on a quiet machine**, where expiries had earlier been 1.04 to 1.32 s late.
The table, and the refusals below, were measured while the delta was still sent early. Without that, one run of `large` with 5 nodes had an expiry **1.49 s** late, and the next, of d33be3b7, 1.86 s. Small writes kept their 2 s in both.
With 3 nodes on 4 cores, lock-outs then waited up to **2.6 s** in one run of `large_requests_starve_servers`, and 1.2 s in a later one.
In [one check of 0207d7b7](../runs/promise-checks.md#0207d7b7) with 3 nodes on 8 cores, all four scenarios kept both bounds, and a write waited 1.0 s behind 250,000 joins.

| case | promised | d33be3b7 | after |
| --- | --- | --- | --- |
| the latest expiry in `large`, with 5 nodes | 1 s | 1.43 s | **1.21 s** |
| the same with 3 nodes | 1 s | 1.34 s | **1.18 s**, and later kept, as in `offboard` |
| a write behind 250,000 joins, on one node | 1 s, and 0.2 s for the write | 1.8 s | **1.5 s**, and later **1.2 and 1.4 s** |
| the latest expiry in `large`, `replay` and `mass-expiry`, with 5 nodes, at a load of over 120 | 1 s | not run | **1.90 s**, **1.34 s** and kept |
| the slowest small write in those | 2 s | not run | **2.16 s**, kept and kept |

For 250,000 tuples with expiries and 5 nodes, about 0.25 s go on replicating the command, 0.6 s on finding its delta, and 0.2 s on a cache's applying. Two ways to make the wait independent of the size were thought through, and not built:

- **Expiries that are logged ahead of the request, and dated into its future.** Each node would have to hide them until their time, and every later entry would need a later date. A mistake would end a grant early, where today's wait only refuses.
- **Staging the application**, with edges that stay invisible until a last entry judges rights, safeguards and preconditions again. Entries in between take and free ids, so both the nodes' state and the feed would need a second, provisional form.

**Test.** These three are gone since staging: the node's `its_receipt_audit_record_and_snapshot_give_way_to_a_very_long_write_but_not_for_ever`,
and the log's `a_rest_lasts_until_the_leftovers_are_done_but_not_for_ever`. The ledger's `a_second_thread_changes_nothing` compares one thread with two,
and the oracle applies every fourth entry on two. The fuzzer keeps to one, so that its budgets count all of the work. No test checks the priority of parsing, or that a node does take the second thread.

**Cost.** With 5 nodes on 8 cores, a quarter fewer requests of 250,000 changes are applied in the same time. The reply to one comes later by the time that its receipt takes, and the audit trail shows it up to 1.5 s later.
The second thread's time does not count towards the next snapshot, so a replay can take more CPU than the node reckons, though no more than 32 MiB of log take.
No format has changed.

**Review.** A second reader found [one wrong answer](skipped_entry_was_served.md), and undid its cause. By reading, ids are given out in the same order as before, the two threads share nothing that either changes, a panic on either ends the node, and every new wait has its bound.
Three nodes applied 38 mixed requests of 60,000 changes, with frequent snapshots. At random, one or all were killed during a request or just after it, and came back on 1, 2 or 8 cores. Their exports and trails were the same and whole, and none of 16,790 answers was wrong.
With 3 nodes on 4 cores, 45 requests of 2 MiB at once were all applied within 6 s, and 20 of 250,000 tuples within 51 s. Lock-outs waited up to **2.2 s** behind the latter.
The tests of leftovers, of the two threads, of free ids and of the right of way each failed once their code was broken. The cluster tests of limits, budgets and poison passed with both kinds of lease.
**The fuzzer at the limits failed in some runs of seeds 100 and 101, both before and after this attempt**, on a busy machine. Both seeds also passed on both. The failures were of CPU time: a sweep, which otherwise takes up to 25 ms, took 54 to 68 ms after and 78 ms before, where 50 are allowed.
One receipt of seed 100 took 3.4 s after and 3.0 s before, where 2.8 are allowed.

**The peaks of the sweeps** were traced later, in the tests' build, to the allocator. Some time after memory is freed, mimalloc gives it back to the kernel on whichever thread next frees a large block, and that costs about 160 ms for each GiB here.
A node leaves this to a thread of its own, and the fuzzer did not. In 4 runs of those seeds, none of 1,714 sweeps met a purge, and the longest took 18 ms. In 3 runs with shorter delays, so that purges came more often, the only sweeps over 20 ms were 4 that gave back 73 to 208 MiB, and took 21 to 38 ms.
The fuzzer now purges as a node does, with the same limits, and both seeds passed once so. The failures of 54 to 78 ms were not themselves reproduced.
The receipt's peak was not reproduced either, and its cause is not proved. That receipt is real work of 2.0 to 2.4 s in the tests' build, with or without purges, so a machine that runs it 20 to 40% slower fails it. It does not hold the log.

## One subject in millions of groups

A short request can hold the log too: the `revoke_all` of a subject that is itself in millions of groups. That has [a page of its own](offboarding_from_millions_of_groups.md).

## Refusals behind large requests

Two old cases of promise 16 were measured again after that attempt.

| case | earlier | now |
| --- | --- | --- |
| 4 clusters, each of 3 nodes and 4 servers, share 8 cores under the load of `large` | Healthy servers refused for up to 13 s, behind requests of 120,000 changes or more. | In 82,582 checks, no healthy server refused but for overdue expiries. Expiries were up to 3.3 s late, and small writes waited up to 2.5 s. |
| `inforce-lab bench burst-large`, with 300 servers on 8 cores | With 1,200 on 32 cores, up to 59 checks in 100,000 were refused. | None of 4,776,964 was. The two bursts took 4.3 and 3.6 s. The full size was not run again. |
