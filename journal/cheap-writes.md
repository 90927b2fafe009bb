# Cheaper single writes

**Decision.** Waiting requests go to the leader in batches, which share their messages, syncs and wake-ups. Each request keeps an entry of its own, and every node still works out every receipt.

**Status: stands.** Its targets are missed, and [the end of this page](#what-is-left) says where the time still goes. [What a write costs](cost-of-a-write.md) has what came next.

## The problem

A single write cost the leader 86 µs and a follower 31, where a change in a batch cost 3.8. Of the 86, HTTP took 49, the log's machine 14 and Raft 17.
On 6 cores that gave 25,000 to 35,000 writes a second, and a burst of 20,000 single revocations took 470 to 670 ms. With 36 servers and 64 clients on the same cores it took 4.8 s.

## The options

| option | verdict |
| --- | --- |
| Let waiting requests share one entry | On paper. They would share a position, which is the key of the audit trail, of receipts, of tokens' ids and of `watch`. All of those would change for users. Batches get most of Raft's share without that. |
| Work out a receipt only on the node that took the request | On paper. A retry mostly follows the loss of that node, and would then have no receipt. |
| **Submit in batches** | Kept. A request leaves at once unless 2 batches of its lane are unanswered, so an idle cluster waits for nothing. |
| **Wait for a whole batch to be in force** | Kept. A request's task is woken once and not twice, and needs no task, permits or timers of its own. |
| **One layer around the routes, and not three** | Kept. Each layer copied those within it for every request. Rare paths are boxed, so that a request's future is small. |
| **Share the rights, and the plain receipt** | Kept. Each was copied or allocated for every request. |
| Fewer threads for HTTP | No gain: 53 µs for each write with 1 thread, 54 with 4, and 62 with 2. We had guessed that threads stealing tasks was the cost. |
| Huge pages for the heap | No gain beyond the noise, in 3 runs each: 83 to 134 µs for all nodes, against 83 to 151. |
| **Import in requests of 1,000** | Kept. Requests of 20,000 would now be staged, which writes each fact twice. The bookmark is still synced once for 20,000. |

## What they gain

Every figure here was taken on 6 cores of a machine that others kept at a load of 10 to 190, so only the CPU times mean much, and those vary by a third.
The kept changes were built together. They were not measured one by one, but each thread's time belongs to different ones. These are µs for each write, in debug builds, with 1,000 clients and 2 servers.

| thread | before | after | which changes |
| --- | --- | --- | --- |
| the leader's HTTP | 81 | 47 | one wake-up, one layer, shared rights |
| the leader's Raft and disk | 32 | 14 | batches |
| a follower's Raft and disk | 21 | 10 | batches |
| the leader's machine | 29 | 22 | larger batches |
| the leader's vouches | 5 | 6 | It now runs the outbox and the intake. |
| writes a second | 14,000 | 27,500 | The load was 42 for the first run, and 8 for the second. |

Release builds show less. These are `bench writes` with 3 servers on 6 shared cores, and each cell lists its runs.
The first pair of columns was taken in turn at a load of 75 to 125. The second was at 10 to 55, and its new build was the static one, which also has relays and came before the last change to the windows.

| | 0.1 | new | 0.1 | new, with relays |
| --- | --- | --- | --- | --- |
| single writes a second | 25,200; 14,900 | 13,600; 19,900 | 28,000; 38,000 | 30,400; 33,600 |
| the nodes' CPU for each, µs | 165; 171 | 149; 142 | 156; 125 | 146; 136 |
| 20,000 single revocations, ms | 671; 803 | 904; 784 | | 620; 613 |
| one write on an idle cluster, ms | 4.9; 4.9 | 5.3; 5.4 | 6.1; 3.6 | |
| cores at 500 writes a second | 2.2; 1.5 | 1.6; 1.7 | 2.3; 2.0 | |
| a small write beside 250,000 changes, p99, ms | 658 to 1,090 | 52 to 83 | | 29 to 54 |

So only the last row has clearly gained. The import, and the burst with 36 servers over TLS, were not measured again.

## What is left

A profile of a release build is flat. No function of ours has 1%, allocating and copying have about 17%, and a debug build is nearly as fast, which points to cache misses: thousands of waiting requests are each touched twice, far apart.
The log's thread takes 14 µs or more for each write on every node, so it alone limits a cluster to about 70,000 a second. Getting past that needs one ledger batch for many entries.

At 500 writes a second nothing is batched. A write then wakes about 8 threads on each node, and each wake-up costs 50 to 100 µs on a virtual machine. Only fewer threads between Raft, the disk, the machine and the feed would bring the CPU down to a third.
