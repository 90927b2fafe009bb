# The log's engine

**Decision.** We use openraft 0.10.2 for consensus and raft-log 0.4.6 for the files. The whole log is also kept in memory, Raft's thread never touches
the disk, and all of Raft's messages use one kind of connection.

**Status: stands.** [Slow writes](slow-writes.md) later shortened elections, and [starting](starting.md#bounding-the-replays-work) added a reason to
take a snapshot. raft-log now only reads the files, and [we write them](cost-of-a-write.md).

## The problem

A write waits for the log and then for the fleet, so the log should add a sync and a round trip and
nothing more. It must take 20,000 proposals at once through any node, and a single one of 64 MiB
without an election. Elections refuse no check, but every writer waits for them.

## Which engine

These figures are from [the design study](design-study.md#the-logs-engine): three processes on loopback,
100-byte writes, in milliseconds.

| | openraft 0.10.2 | etcd 3.7.1 |
| --- | --- | --- |
| 500 a second, p50; p99 | 1.0–1.3; 1.5–2.2 | 0.9–1.4; 1.4–2.5 |
| 5,000 a second, p50; p99 | 1.3–1.9; 2.0–5.3 | 1.6–1.8; 4.8–5.2 |
| an entry of 2 MB | commits | rejected by default |
| a follower with an empty disk | catches up | panics |

Speed did not decide it. etcd would be a second system to run, with the state outside our process.
raft-rs was last released in 2023, and its follower panics on an empty disk too. openraft 0.9 has no
pre-vote and cannot hand over leadership. The risk is that 0.10 is young, so its version is pinned.

Of the stores, raft-engine synced faster (0.18 ms against 0.53), but it silently cut off the log
after 26 of 134 flipped bits, against raft-log's 2 of 132. Those two leave an old disk, which
[the repair](disk-repair.md) sees to. So we let raft-log cut off a torn tail, and need no strict mode.

## What we measured

`cargo bench -p inforce-log` (last in `a6aca4c`): three logs in one process, with TLS and real syncs. **The machine was
overloaded**, at a load of 42 to 67 on 32 cores, and its disk was shared: a bare sync took 0.16, 0.24
and 3.99 ms at the median in the three runs. The tails say more about the machine than about the log.

| ms, three runs | through the leader | through a follower |
| --- | --- | --- |
| 500 a second, p50 | 0.9, 1.3, 2.0 | 1.3, 2.5, 3.3 |
| 500 a second, p99 | 4.2, 8.2, 10.2 | 7.5, 11.3, 24.1 |
| 5,000 a second, p50 | 1.2, 2.3, 4.1 | 1.3, 4.3, 5.1 |
| 5,000 a second, p99 | 7.8, 11.9, 17.4 | 5.3, 15.5, 18.6 |
| 64 MiB | 544, 557, 827 | 890, 1,042, 1,210 |
| elections | 0 | 0 |

Two earlier runs, at loads of 51 and 78, had a p99 of up to 29 ms.

## The decisions

**Raft's thread never calls raft-log.** Its `append` looks asynchronous, but it encodes and checksums
on the caller's thread. We timed that for a 64 MiB entry: 323 to 539 ms, which is the larger part of
the silence that starts an election. So a second thread feeds it. That thread also groups the writes:
whatever arrives during one sync shares the next. The study had needed a 100 µs wait inside raft-log
to get groups at all; this needs none.

**The log is in memory too.** Moving the writes away leaves reads waiting for the same lock. Compaction
bounds the log anyway (a snapshot every 125,000 entries or 32 MiB, and at most as many entries or 128 MiB kept behind it),
so we hold all of it and read the files only at a start. Nothing then blocks, and the repair can be
simulated on the very structure that production uses. Old entries are dropped 4,096 at a time.

**No call has a deadline.** openraft derives deadlines from the heartbeat, and in the study a 90 MB
backlog never got through. Any deadline is wrong for some size. So messages are cut into frames of
128 KiB, an idle side sends an empty one, and a connection ends after 2 s of silence. Votes,
heartbeats, entries, snapshots and proposals each have their own connection, all of one kind.

**A follower fetches its snapshot.** The leader only tells it to. That is the code that the repair
needs anyway, so there is one way to move a snapshot instead of two. A backup is that same file.

**Forwarded proposals are appended in the batches that they arrive in.** At first each had a task on
the leader (last in commit 7c7001f). A burst through a follower was then 2.5 times slower than through
the leader. The profile was flat, but led by copying and allocating: each task took 3.7 KB.

| 20,000 at once, until the last reply; median of 15, three runs | through the leader | through a follower |
| --- | --- | --- |
| a task for each | 111, 120, 143 | 281, 283, 312 |
| a task for each batch (e164788) | 123, 145, 138 | 130, 146, 163 |

**A dead leader and a silent one are told apart.** openraft's followers stand after the longest
election timeout plus a random one. Short timeouts replace a leader sooner, and depose a healthy one on
a busy machine; we set 200 to 350 ms, so a silence of 550 ms is borne. With only that, the first commit
after a leader stopped came after 620 ms at the median, and 871 ms at worst in ten. But a dead process
hangs up and then refuses connections. A follower that sees both drops the leader's lease and stands at
once, and the pre-vote keeps one mistaken follower from deposing anybody (2719cf0).

| real processes at a load of 85 to 97: from the signal to the next acknowledged write, ten times | ms |
| --- | --- |
| SIGTERM, which hands over first | 15 to 46 |
| SIGKILL | 27 to 54 |
| SIGSTOP | 683 to 758 in eight; 941 once; once the write beat the signal |

A machine that loses power is a silent leader, not a dead one. The figures for SIGSTOP include 100 ms
that a replaced leader was given to answer what it had taken; that is now 50 ms. A split vote costs
another 200 to 350 ms, so two in a row would miss the second that we aim for. [Slow writes](slow-writes.md) has
the quicker way that came later.

## What we got wrong

At first any failed call to a leader that had hung up counted as its death. But whatever resets a
connection may reset the next one too, at both followers, and so a healthy leader was deposed. Now only
a refused connection counts, or the node's own word that it does not lead. Behind a proxy that accepts
for a dead node, the election timeout is back in charge.

An isolated leader still calls itself one, so we doubt a leader that no majority has answered for a
second. A lone voter is never answered by anybody, and so a cluster of one stopped taking writes after
its first idle second. A test about something else found it, once it happened to wait that long.

The first tests of a power cut killed all the processes, which proves nothing about syncs: the page
cache survives. They now preload a library that notes each file's length at each sync, and cut the
files back to that. With the sync taken out of the code, they fail.

## Left as it is

A 64 MiB entry is copied several times on its way, and every write behind it waits half a second or
more. A node that is not in a repair learns that a file has rotted only when it next reads it.
