# Starting without an operator

**Decision.** A node can finish its [disk's repair](disk-repair.md) while another node is absent. A process that restarts compares its disk with a
*watermark*, its last synced position, which it kept in memory ([rule](../docs/rules.md) D5). A machine that reboots asks a majority of the *other*
nodes (D6). That is safe because a leader or candidate gives up its term when no majority answers it (D7).

**Status: stands.** What this page calls `skip`'s hold is now called *parking*.

## The problem

[D1](disk-repair.md) needs a leader, or every voter. So after a power cut from which 4 of 5 nodes returned intact, every check was refused until
somebody ran `excuse`. So too with 1 of 3 dead, if another process merely restarted. We had written that down as a price; it was a flaw.

## The options

The figures are from [the design study](design-study.md#bad-disks)'s model, a toy Raft: runs of 100,000 that lost a commit or had two leaders in a term.

| option | failed runs |
| --- | --- |
| Ask any majority, counting the node itself | 1,988 |
| Ask a majority of others, and have them promise a higher term | 11: the absent node's term may be higher still |
| Ask a majority of others, wait, but let an isolated leader keep its term | 517 |
| Trust any disk that has a watermark, without comparing | 9,034 |
| **D5 to D7** | 0, and none in 24 million runs |
| D5 to D7, with 2 old disks on rebooted machines | 15. D1 alone would wait there: this is what we gave up |

A note on the disk cannot replace the watermark, since it goes back with the disk.

## What the model lacked

**`skip` relied on D1 waiting for every voter.** With D5, two nodes whose holds had timed out could elect a leader while the third
founded a new history, which would then overwrite their writes. So a hold makes a disk known bad until its next repair. A file on the disk
remembers that through a reboot, and the watermark through a rollback.

**A node that missed a skip has an intact disk of a dead history.** openraft takes any entry below its commit index as matching, so that node
must not reach Raft. D5 therefore also waits to hear a majority of its own history, which Raft needs anyway. Snapshots now keep the history's
id for this; before, only the first one had it. If a restored cluster was upgraded while only some of its nodes had taken a later snapshot, their ids
differ, and D5 may stay closed to them.

**A vote must not prolong a term.** D6 sees only answers to appends and snapshots, so only those count for D7.

**openraft cannot be told to step down.** A lapsed leader's calls return a vote in the next term, for the peer that was called.

## Elections on slow disks

We feared that D7's 2 s would be too short for an election, which takes 3 or 4 syncs. The test found an older flaw instead: with or without D7,
Raft timed out and campaigned again before each vote was synced. A node now sends no pre-vote for 3 times as long as its last vote took to sync.
These are the times from killing the leader to the next commit, in a debug build on a crowded machine, given up after 15 s:

| each sync | before D7 | with D7 | with D7 and that wait |
| --- | --- | --- | --- |
| 200 ms | 11.1 s | none | 1.3 s |
| 300 ms | not run | not run | 2.4, 2.4 and 2.5 s |
| 400 ms | none | none | 2.3, 2.6, 6.3 and 8.3 s, and once none |
| 800 ms | none | none | none: the term lapses before the first heartbeat is answered |

### A heartbeat behind the first entry

Once, with syncs of 2.2 s, a follower heard its new leader, and next heard it exactly one sync later. By then the term had lapsed. The leader keeps one heartbeat in flight,
so one late reply silences it. In openraft a reply leaves at once if what it promises is known to be durable, and otherwise joins one queue, first in, first out.
A new leader's vote is known to be durable only one turn of Raft's loop after it arrives, even though we do not sync it. So if the first entry and then the first heartbeat
arrive in the same turn, both replies are queued, and the heartbeat's waits for the entry's sync. A test that sends both in one batch, with the sync held up, hung as predicted.

Our first guess was wrong: that the leader takes a heartbeat's `prev_log_id` from a conflict's hint, before that is synced. It takes it only from acknowledgements.

| option | why not, or why |
| --- | --- |
| a longer limit in D7 | D6 waits for that limit, and any limit loses to some disk |
| the leader sends a heartbeat before its first entries | costs a round trip, and misses a follower that restarts within the term |
| **the follower gives Raft the first entries' request twice, at first without the entries** | one more turn of the loop in each term, and no change to any message |

That run's next election took 16 s, which we have not changed. As we read its logs, each survivor in turn synced the vote that ends a lapsed term, took that for an election,
and held back its pre-votes for 3 syncs.

## Where the watermark lives

| place | why not, or why |
| --- | --- |
| the data directory | goes back with the disk |
| a Kubernetes `hostPath` | goes stale while the pod runs on another host |
| a path that `inforce up` passes | an older binary, which the benchmark also drives, rejects the flag |
| **`/dev/shm`, named after the node and its authority; an `emptyDir` in Kubernetes** | works with no flag. A link to the credentials tells when the cluster is gone |

## How it is tested

The repair's simulation now has time, reboots, the production D7, a scripted ambush, and a minority that never returns. Its 5,000 seeds repair 9,665 disks,
and 9,592 repairs end with a voter absent and no leader; a run of 100,000 seeds found no failure. Some flaws show once in millions of runs, so each clause also has a test of its own.
Each of the study's 19 weakenings is a mutant, and so are 3 of our own.

With 1 grant, in a debug build on a crowded machine, these were the times from starting the processes, in 3 runs each:

| case | first check answered | first write |
| --- | --- | --- |
| 1 of 3 dead, and a second process restarts | 0.4 to 0.8 s | 2.0 to 2.1 s |
| 4 of 5 return with no watermarks | 3.5 to 4.1 s | 3.5 to 4.1 s |

## Real power loss

Each node had a machine of its own, whose disk dropped all unsynced writes; a file that was never synced lost every line in each cut. The tmpfs was emptied as by a reboot, and the absent node was silent.
`inforce-lab verify administer` sent 500 requests a second, and 6 probes on 3 servers recorded their checks (`ef86f0f`). Times are seconds from the last start, until the last probe answered.

| case | times | checks | writes |
| --- | --- | --- | --- |
| 5 nodes and all servers cut; one node, the leader or a follower, stays away for 17 s | 3 | 7.4, 6.1, 7.4 | 4.0, 4.9, 5.6 |
| the same, and the leader's machine is destroyed | 1 | 5.9 | 4.0 |
| only the 5 nodes cut; the leader stays away | 1 | 3.9 | 3.9 |
| 1 of 3 dead, and another process killed, or both | 3 | 1.3, 0.9, 2.2 | 2.0 |
| the same, and its unsynced writes dropped, but not its watermark | 2 | 1.6, 1.7 | 2.0 |

**No acknowledged write was lost, and no answer was stale**: the checker passed 113,622 writes and 5.7 million answers. But servers that had lost power answered up to 3.4 s after writes were back.
[Their checkpoints were torn](starting.md#real-power-loss), and each round of the nodes for a snapshot waited 2 to 3 s for the silent one. A cache now dials the next node after 250 ms. We did not repeat these runs after the 2 fixes.

With 60 million grants and a long log, 4 of 5 nodes served again after **9.3 s**, twice. That leaves little of the 10 s. A node reads its log for 0.5 s, waits for D6 until 4.2 s, and only then loads its state, for 3.5 to 5.8 s.
Loading during the wait should save about 3 s. We have not tried it, since the repair may still replace the disk.

## Limits

- The simulation has no joint memberships, holds or clock drift, and its syncs are atomic. Scripts and real clusters test all but the drift.
- No alarm is raised when a cache reloads another history without a restore, which would be the sign of a loss.
