# Bursts of single writes, their retries, and a provider's writes

**Decision.** A busy node keeps the connections of clients that give up. The records of retries share their appends. The leader spaces its appends by 2 ms. A provider's writes share a read index, and a page of users is found by runs.

**Status: stands, and most of its targets are missed.** A retry no longer multiplies the work, but a burst on few cores is [no quicker](#the-burst-on-few-cores). Nor is a lone write. This follows [what a write costs](cost-of-a-write.md), and the targets are [ratios to 0.3](baseline-0.3.md).

## How it was measured

Unless a figure says otherwise, all processes shared 4 cores of a machine that others kept at a load of 60 to 160. The same build then varies by a factor of 2 within minutes, so only counts and large differences mean anything.
The builds are optimized and have no LTO. The new one is `f05adb4f`, which also has that day's other changes.

## What multiplied a retry

| cause | how we knew | change |
| --- | --- | --- |
| A retry of a write that had applied is followed by an entry that records so (S1). Each of those had a message, an append and a sync to itself. | By reading, after Raft's thread had shown nearly the CPU time of the machine's in a burst | One batch of them is on its way, and the next gathers behind it. |
| A busy node reads a request together with the reset by which its client gave up. After 20 of those `h2` closes the connection, and every other request on it is sent again. | From the source of `h2` 0.4.21 | The limit is that of the connection's streams. |

In `bench writes impatient --https --connections 64 --servers 36`, in turn:

| | 0.3 | new |
| --- | --- | --- |
| requests sent again | 27,315; 17,698; 53,201 | 16,468; 14,107; 24,976 |
| the longest wait, s | 4.03; 3.88; 8.27 | 4.10; 4.03; 8.65 |
| CPU time of all processes, s | 15.0; 14.4; 29.6 | 14.8; 14.9; 31.9 |

The two changes were not measured apart. Answering a retry from the node's own table of keys would spare its two entries, and none of its cost in HTTP. It would also change W1, so it was not built.

## The burst on few cores

We had guessed that retries were most of the cost. In the first of those runs of the new build, the clients took 1.4 s of CPU, HTTP 2.1 and applying 1.9. **The other 9 s went to work that is done once for each round**, or by the clock: 3.5 in the agents, 1.8 in their relays' turns, 1.7 in Raft, and the rest in syncs, vouches and feeds.
Nodes run at a raised priority, and begin a round for whatever has arrived. The clients get the time that is left, so their burst comes as a trickle of about 5,000 a second, which keeps the rounds small. Clients on machines of their own should not be starved in that way, but we did not run that.

| attempt | result |
| --- | --- |
| [A node gathers longer the more requests it has on their way](attempts/gathering-by-backlog.patch), up to 25 or 50 ms | Raft's thread took 250 to 310 ms a second, against 277 without. In a trickle few requests are on their way. |
| [The leader keeps its distance from an append that is still spreading](attempts/spacing-by-spreading.patch), by 0, 1 and 2 times the time that this takes | 5.4, 6.3 and 5.3 s. The clients run only while nothing is on its way, and their first write then leaves at once. |
| A window of 16 pieces for small writes, and not 4 | 20,000 revocations from 8,000 clients took 1.97 and 1.56 s, against 1.85 and 2.00. That is noise, and lock-outs would wait behind four times as much. |
| Hold writes although nothing is on its way, for as long as more keep coming | On paper, and the next thing to try. It would leave the clients their cores. But it also adds up to 20 ms to every write at an even 5,000 a second, so it has to be judged on an idle machine. |

## The single write

| change | by itself |
| --- | --- |
| While an append is in the log, the leader gathers until 2 ms after it, unless a lock-out or two pieces of work wait. Three nodes with two busy lanes each could cause 3,000 appends a second. | At 1,200 writes a second, a run had 7,357, 7,624 and 7,070 syncs, against 9,127, 8,341 and 7,567. A crowded disk batches by itself, so an idle one should show more. |
| A follower's reply to a bare commit leaves with its next reply, or after 25 ms. | For each lone write, the threads of Raft sent 7.9 messages against 9.6, heartbeats included, and polled 22 times against 23. The CPU time at 500 a second did not change. |
| `POST /v1/changes` is taken ahead of axum's router, whose layers were about a tenth of HTTP's samples, without their allocations. A request has one extension where it had three. | Not measured by itself |
| A revocation's former names replace their run in place, and its spellings are joined without `fmt`. Those were 7% and 4% of the machine's thread. | Not measured by itself |

**Together they show no gain on an idle machine of 32 cores.** In 3 pairs of runs, a lone write took 3.0 to 3.8 ms against 0.3's 2.7 to 4.0, and the nodes took 1.7 to 1.9 cores at 500 a second against 1.5 to 1.9. The top rate was 57,000 to 63,000 a second against 59,000 to 70,000. That build still spaced its appends beside a backlog.

The profile says why. At 500 a second Raft's thread is the largest part, and three quarters of it is outside the kernel: openraft's loop and its tasks, which run cold. By our reading that happens 7 times for a write on the leader, and 4 times on a follower. At the top rate the machine's thread is the limit. Allocating and copying are 23% of it, spread over some 30 callers, and no function has over 6%.
Halving either takes a replication loop of our own, or one ledger batch for many entries. Neither was begun.

## A leader that dies slowly

Linux frees a killed process's memory before it closes the process's sockets. A test program with 2 GB had its socket closed after 442 and 527 ms, or 305 and 332 ms if the memory was shared. **With huge pages that took 16 and 13 ms.**
Our client leaves such a node after about 250 ms, by its probes, and followers replace it after 200 ms of silence. They then gave it 50 ms more to answer what they had forwarded, as if it were handing over. Now they send that to its successor at once.

A client that has no probes, and is connected to the dying node, still waited for the kernel, until [a second process](a-killed-leader.md) took that over. Huge pages would also have ended it. But a node's regions are shared memory, which has none by default, and its allocator turns them off for the whole process.

## A provider's writes

| change | reason |
| --- | --- |
| A write is dated by a read index, which all who wait for one share. | It logged a barrier of its own first. A read index is no lower than anything acknowledged, which is all that the date must be. |
| A revision leaves the indexes alone unless a key changes. | It removed and inserted every key, and so copied a path of a shared tree for each. |
| Keys are read from a record without parsing the rest into a tree. | Finding its keys, and the names that it has gained, took about 7% of applying it. |
| The ids are cut into runs of up to 2,048, whose lengths are kept. | A page was found by walking past all earlier users. Among 3 million, it is now at most about 3,000 runs and 2,048 users. |

These are `bench writes scim --users 60000`, in turn. The changes were not measured one by one, but only the first and the third bear on creating.

| a second | 0.3 | new | target |
| --- | --- | --- | --- |
| users created | 5,541; 4,721; 4,578 | 6,281; 4,923; 5,431 | 3 times, **missed** |
| deactivated | 2,275; 3,888; 3,860 | 8,004; 5,551; 6,061 | 3 times, **missed** |

One node created 600,000 users at 6,300 a second, and listed them in 9.9 s. The first page took 12 ms and the last 18. Three million were not run.

Creating a user still copies five paths, which is a third of applying it. The rest is as flat as a plain write. The judging of a request compares the directory before and after it, so it cannot be changed in place.
A buffer in front of the indexes could be merged in place after each batch, but only while the nodes' copy for authentication was withdrawn. We estimated 15% for that, and did not build it.
A list with a filter that no index serves still reads every user for each page, since it must count them.
