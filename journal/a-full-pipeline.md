# Keeping the thread that applies the log busy, and its blocks warm

**Decision.** The leader answers its appends a piece at a time. A small write is gathered once, at the leader. A node's busy threads get back the blocks that they have just freed. A small state has a snapshot every 50,000 entries.

**Status: stands.** The targets for a lone write, the CPU, the rate, the burst, imports and SCIM are all still missed. [What bounds each](#what-is-out-of-reach) is below. This follows [bursts and retries](bursts-and-retries.md).

Unless a figure says otherwise, all processes shared 5 cores of a machine that others kept at a load of 50 to 150, and the builds had no LTO. Where a table compares changes, they were switched on and off in one build, in turn.

## The window came back in one piece

During an import on separate machines, 2 ms apart, the machine's thread was only 55 to 66% busy, although 24 requests were waiting. In a burst of single revocations beside 1,200 agents it was about 40% busy, a fifth of the cores were idle, and other writes waited 800 ms. So the queue was in the leader.

A lane may have 4 pieces in the log, which is meant to keep some in replication while another is applied. But all that the scheduler let go at once became one append, which is answered as a whole. The whole window thus came back at once, and left again at once. By estimate, applying 4 pieces takes 12 ms and replicating them 7, which would make 63%.

Now an append has about one piece of work, and the leader applies and answers at most 128 entries at a time. Followers and replays still take whatever has committed.

These are `bench writes steady burst import --grants 1500000 --nodes-apart 2ms --servers 1`. The new build also has [the next change](#gathering-twice), and the day's others. The 5 cores were the limit, and the ranges overlap, so **the gain is not established**.

| | before | after |
| --- | --- | --- |
| the import, s | 8.9; 8.4; 7.2 | 5.9; 7.2 |
| 20,000 single revocations, s | 1.14; 1.00; 0.79 | 0.73; 0.91 |
| 500 a second: the median, ms | 15.7; 15.4 | 16.9; 14.6 |
| the nodes' cores meanwhile | 1.31; 1.27 | 1.53; 1.44 |

So at 500 a second with distant nodes, gathering less costs about 15% more CPU time, and did not shorten the median.

## Gathering twice

A node held a write until its lane's last batch was in force, or for 2 ms, and the leader then spaced its appends by 2 ms. These are `bench writes peak --grants 1000 --rate 3000 --length 3s --servers 1`, once each.

| the node gathers | the leader spaces | grants and revocations share an append | median, ms | the nodes' cores |
| --- | --- | --- | --- | --- |
| 2 ms | 2 ms | no | 12.0 and 11.5 | 2.77 and 2.67 |
| 2 ms | not | no | 10.8 | 3.05 |
| 2 ms | 2 ms | yes | 11.4 | 2.54 |
| 0.5 ms | 2 ms | yes | 11.1 | 2.72 |
| **not** | **2 ms** | **yes** | **9.1** | **2.80** |

We had blamed the spacing, but it is the cheaper of the two waits for what it saves. Half a millisecond gains little, since the runtime's timers count in whole ones. A node still gathers once a lane has 8 batches on their way, so that a burst does not reach the leader as thousands of submissions. That bound was not part of these runs.

## The allocator's misses

A quarter of the machine's thread was in mimalloc's `malloc`, and 86% of that on one load: the link to the next free block. mimalloc hands out all of a page's free blocks before any that was freed since, so short-lived blocks walk through 64 KiB for each size.
[An earlier trial](cost-of-a-write.md#what-gained-nothing) of a cache in front of it gained 5% of all threads' time, and was dropped. But that thread is what bounds the rate, and it gains three times as much. These are `bench writes rate`, twice each.

| | writes a second | all nodes, µs for each | the machine's thread, relative |
| --- | --- | --- | --- |
| mimalloc alone | 17,200; 17,400 | 237; 239 | 1 |
| **8 freed blocks of each size up to 2 KiB** | 18,500; 18,500 | 223; 219 | 0.85 |
| also huge pages for the heap and the regions | 18,500; 19,200 | 219; 208 | 0.84 |

Only threads that last as long as the node keep blocks, so none has to be freed when a thread ends.

## Huge pages

A node's regions need not be shared memory, and private memory can have huge pages. With [that](attempts/huge-pages.patch), an import of 25 million grants into one node took 81 s against 89. Measured against the audit trail's thread, applying took 10% less, and receipts and the reverse index 16% less. Huge pages for the heap too raised a node's peak by a fifth.

It was left out. The process must allow huge pages as a whole, which on many systems gives them to the heap too. And where memory is fragmented the kernel compacts it on the thread that asks, which here is the one that every write waits for. We had no such machine to try that on.

## Starts

A killed follower served again after 2.1 to 2.4 s with either release, and we took that for loading. **It is N4**: a node vouches for nothing in its first 2 s. With 10 and with 25 million grants a killed node served after 2.1 and 2.2 s. So no start can be a quarter of 0.3's unless that took over 8 s.

Only a replay outlasts those 2 s beside a small state. An entry takes 14 to 28 µs, so 125,000 take up to 3.5 s, and 50,000 up to 1.4. A snapshot is now due after one entry for each 8 KiB of the last, but between those two numbers. A state of 1 GB or more is as before, so that its base is not written more often. The gain is calculated, and was not measured.

## A run on 32 cores that the host starved

We tried these switches on a machine of 32 cores that ran nothing else, before the appends were cut. But its cores waited for the host about as long as they ran: a lone write took 13 ms, and the median at 5,000 a second 60 to 130. So it ranks none of them, and only these figures say anything.

| | |
| --- | --- |
| a lone write while idle loops keep the cores awake; without those | 4.5; 12.9 ms |
| SCIM's creations a second, without and with the freed blocks | 13,300; 14,000 |
| `burst-singles` with 1,200 agents; the same with the clients at the nodes' priority, in a quieter minute | 2.5; 1.6 s |
| the same 20,000 revocations in one request | 0.25 s |

The clients take about 130 µs for each revocation, or 2.6 s for a burst, on 8 threads that compete with 1,200 agents. So the target of 0.7 s leaves no room for them to be kept waiting. **The burst has not been run on 32 cores since the appends were cut.**

## The two broken bounds on time

Both scenes ran with the node on 3 cores. Beside 500 deletions of links a second, lock-outs waited up to 0.1 s, where they had waited 24. The slowest deletion took 1.8 s.
The other scene waited for a whole snapshot to be nearly written, and there are none now. So we cut the power 30 s into an import, 0.8 s after a snapshot, and with half as many names. With 1.5 GB of snapshot, the server refused for 12.0 s, and for 9.6 s after a calm. The promise allows 5 s between those. A cut while a base is being written was not tried.

## The highest rate against 0.3

[One comparison](runs/tuned-figures.md#writes) gave 0.93 of 0.3's single writes a second, at 1.19 of its CPU time. We ran `bench writes rate --length 3s` again on 32 idle cores, in 3 alternating rounds, with and without `perf record`. The new build was `1598ff51` with [a later fix](bugs/restarted_leader_stops_applying.md) and switches for these constants.

| | thousands a second | the nodes' CPU time for each, µs |
| --- | --- | --- |
| 0.3 | 56.8, 52.0, 48.5 | 136, 150, 161 |
| new | 57.8, 51.5, 46.8 | 145, 163, 164 |
| 0.3 under `perf` | 45.1, 44.8, 41.3 | 166, 175, 189 |
| new under `perf` | 50.3, 45.3, 53.9 | 159, 183, 160 |
| a node gathers once a lane has 1 batch on its way, not 8 | 57.6, 54.8, 61.1 | 143, 152, 139 |
| a snapshot every 125,000 entries, not 50,000 | 65.0, 59.6, 59.1 | 137, 144, 145 |
| no slow write is named | 55.4, 60.0, 57.5 | 151, 141, 146 |
| appends and applied batches 4 times as long | 61.5, 51.2, 53.3 | 134, 150, 147 |
| all four, with no bound on those | 58.0, 52.4, 54.8 | 142, 145, 140 |

So this time the rate was 0.99 of 0.3's, at 1.08 of the CPU time, and one build's runs differ by more than that. Each switch seems to gain, but all four together gain no more than one, and the plain runs always came just after the profile. So **the table ranks no switch, and none was changed**. A run in random order was prepared and not made.

In both releases the machine's thread of one node is 92 to 95% busy, and the four threads for HTTP 75 to 85%. What has grown is the work that follows each range: `vouches`, `leases`, `turns` and `feeds` each take about 1 µs more for a write, which fits shorter appends. No function has over 5% of the machine's thread or of HTTP's, so there is no one cost to remove.

## A commit is two round trips

On 106 machines the receipts' `commit` took 17 to 20 ms, against a limit that we had put at 3. We suspected one append in flight to each follower, or a timer. So we varied the distance on 32 idle cores, once each, with 500 writes a second:

    INFORCE_CLOCK=steady inforce-lab bench steady --nodes 5 --servers 2 --grants 5000 --seconds 3 --trace --node-distance 10ms

| round trip between nodes, ms | the median `queue` | `commit` | `servers` |
| --- | --- | --- | --- |
| none, with the log in memory | 0.1 | 1.4 | 0.7 |
| none | 0.1 | 1.9 | 0.7 |
| 2 | 1.3 | 10.5 | 5.1 |
| 10 | 3.4 | 26.8 | 13.2 |
| 30 | 3.1 | 67.0 | 33.3 |

The proxies' timers add about 1.15 ms each way. With that, `commit` is **two round trips and 1.9 ms** at every distance, so nothing waits for an earlier append. One round trip is Raft's. The other takes the write from the node that got it to the leader and back, which our limit had left out. Only its first half delays the reply, since the answer returns beside the news of the commit.

The 2 ms between those machines held only while they were idle. Under a light load a handshake between two nodes took 3.5 ms at the median and 9 at p90. A round trip of 8 or 9 ms would explain all of the phase, but we did not measure it in the runs of 10,000 servers. Nothing was changed.

## What grows for an hour

In [the long run](the-hour.md) a node's memory rose by 100 MB in 5 minutes, or 67 bytes for each change, and we blamed the requests' ids. **That was wrong for memory**, and mostly right for the snapshots.

| | for each single write | level at 5,000 a second |
| --- | --- | --- |
| an id, in memory | 2.7 bytes | after 65 to 80 minutes, at [97 MB](snapshots-and-keys.md#idempotency-keys) |
| an id, on disk | 43 bytes | then too, at 0.86 GB |
| the window of ranges, from which caches catch up | its delta, and 24 bytes where entries are kept apart | at 256 MiB by its own count, and up to twice that in memory, since joined ranges grow by doubling. That is within 90 minutes of a start |
| the log in memory | its entry | at 128 MiB of entries, within minutes |

Those are by reading. A restart brings back only the end of the window, and that run restarted a node every 5 minutes, so its windows were always filling.

We checked that with `bench writes rate --nodes 1 --servers 1`, by the node's anonymous memory. In three runs it rose by 44 to 53 bytes a write, to 760 MB after 12.5 million writes, and **had not become level**. In one run of a binary whose window was cut to 16 MiB, it rose by about 10 bytes a write, and was 310 MB after 6 million. So the window is most of the growth. That it stops at its bound was seen only in that small one.

## What is out of reach

| target | what bounds it |
| --- | --- |
| a lone write in 0.55 of the time | Of the 3.7 ms of a traced write, 1.1 are wake-ups and 2.5 are code that runs cold, or the sync. Removing a hand-off saves only its wake-up of about 75 µs, and [three that were tried](cost-of-a-write.md#what-gained-nothing) showed that. The target needs 1.3 ms. No hand-off was removed this time. |
| twice the single writes a second | The machine's thread. Writing the index is now 15% of it, the receipt 10%, looking up names 10%, former names 7% and keys 7%. One ledger batch for many entries would share only some of the first. |
| SCIM at 3 times | Copying and dropping the paths of five shared trees is about 55% of that thread, mostly the counts of each branch's children, which miss the cache. Without any of it, the gain would be 2.2 times. |
| a billion facts | [Not only a constant](importing.md#a-billion-facts), and not run. |
