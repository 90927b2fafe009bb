# The archive, and a restore that lets nobody back in

**Decision.** A process copies the log's committed entries off the nodes, and `restore` replays them. After a restore, servers refuse checks until
root releases them, since the last revocations may be missing. A replay that reaches a *seal*, an entry after which the old cluster
accepted no change, was an exception at first.

**Status: stands, but [a seal no longer spares the hold](bugs/copied_seal_skips_hold.md), and [a held cluster feeds no server](bugs/dismissed_admin_acts_while_held.md).**

A restore brought back whoever had lost access since the backup, and servers answered before `restore` had even returned. The runbook said to
keep the output of `watch` and repeat it by hand. `apply` could not read that output, and it lacked tokens, SCIM's records and idempotency keys.

## What to archive, and who does it

| option | verdict |
| --- | --- |
| The audit trail's entries, sent again as requests | They would be judged again, at other positions and times. Tokens are named by position, and the trail's hashes would differ. |
| **The log's committed entries** | The state machine is deterministic, so a replay gives the same state and the same trail. A new kind of command needs no new code. |
| Each node pushes to a remote directory | A hanging mount would become a node's problem, and there would be 5 copies to reconcile. |
| A Raft learner as the archive | Raft sends a learner that is behind a snapshot, which hides a gap. It also receives entries that never commit. |
| **A process that pulls over HTTP** | It reuses tokens and TLS, and a node keeps no state for it. |

The log is held in memory, so compaction cannot wait for a dead archiver. The archiver closes a gap with a new backup instead.
The newest backup and the archive are then whole again, with no operator.

The replay runs inside `restore`, and yields another backup. Replaying on the new nodes would have put the older state where a cache could load it,
and needed a rule for a crash half way. The price is that the operator's machine loads the state.

## What proves that nothing is missing

| evidence | what it shows |
| --- | --- |
| The archive's last entry, stamped at time T | Every write that was acknowledged before T is there. Nothing about later ones. This is the gap that `restore` prints. |
| The highest position that caches report | It can show that something is missing, never that nothing is. A write is acknowledged without fenced caches, and those may be the survivors. |
| A majority of the old disks | Proof only if none was rolled back, which no disk can tell of itself. With a majority intact, nobody needs a restore. |
| An archiver that holds leases, like a cache | Writes wait for it while its leases last. Afterwards it cannot tell a dead cluster from its own isolation. |
| Every write waits for the archive | A revocation then fails whenever 1 machine is down. And a stale copy of the archive still looks whole. |
| **A seal in the log** | No later change can be acknowledged in that history, and the archive itself holds the evidence. |

So only a planned move is ever proved complete, and after a disaster `--replay` always holds. Even a seal says nothing about a cluster that was restored
from it and then ran for a week. `restore` used to mark a seal as used, but an older copy of the directory defeated that. So it now always holds.

## The hold

Our first plan was for nodes to withhold leases. But the grantor is the proved part, and caches would have come back all at once at the release.
The hold is a flag in the state instead, and travels with the membership. A cache at a held position publishes no deadline, which is 1 line.
Caches load, follow and renew as usual, so the release is an ordinary write: each cache answers as soon as it has applied it.
Only root can release, because the gap may hold the dismissal of any other administrator.

At first the hold was a choice. `--replay` implied it, `--hold` asked for it, and a restore with neither printed a warning and served the
backup at once. [The review of a6aca4c](review-of-a6aca4c.md) pointed out that the shortest command was thus the one that gave revoked access back.

| option | verdict |
| --- | --- |
| Keep the warning | The servers answer before anybody has read it. |
| Hold by default, with a flag to opt out | The flag would save one command, `inforce release`, and keep a second path through `restore` that left no entry in the audit trail. |
| **Always hold** | There is one path, and every restore is audited. The price is that every restore loads the state on the operator's machine. |

## Figures

Measured once, on a debug build with optimisation, 3 nodes and 1 machine at a load average above 100 on 32 cores. They are rough.

| | lag, median | lag, worst | archive | archiver's CPU |
| --- | --- | --- | --- | --- |
| 500 single changes a second, for 20 s | 47 ms | 96 ms | 113 bytes a change, so 4.9 GB a day | 3% of a core |
| an import of 3 million grants, in 10.6 s | 181 ms | 2.0 s | 27 bytes a grant | 3% of a core |

The lag was read from the metric every 100 ms. On an idle log it rises to 2 s, which is the heartbeat, and the import's worst figure may be just that.
Restoring an empty backup with all of that archive took 8.6 s and 526 MB, and the export was the same as before. We have not measured 60 million grants.

## Wrong guesses, and what is left

- We meant to place a backup within a batch by the batch's two ends. But after every disk is rolled back, two logs can part inside a batch, and a
  backup on the other branch would agree with its start. A batch now ends with its era.
- An idle archive looked the same as one whose node was cut off. A barrier every 2 s makes the age of the last entry the lag.
- `--left-out` read the archive with a loop of its own, which dropped the reason why the reader had stopped. After a gap the file lacked later revocations,
  and looked whole. It now shares the replay's loop, and `restore` says where the file ends and why. We warn rather than fail, because the servers are held
  anyway, and a failure would leave the operator with no way to undo the mistake.
- A surviving disk may hold entries that the archive lacks. `restore` cannot read them yet, so the operator repeats those changes by hand.
- Damage costs the rest of its file, up to 1 hour of entries, unless a later backup passes it. Nothing scrubs the archive before a restore reads it.

## Details, as of release 0.4

- The archiver rereads the newest backup and all that follows it with 5% of one core at most, and every 10 s at most. It also takes a new backup if the newest is of another history. Damage costs only the records that it has hit.
- If the newest backup was stopped before it had saved its audit segments, the archiver saves them.
- In a held cluster, the provider's lock-outs also reach the users whom it created or renamed after `--until`. Each of its requests that created or renamed a user or a group, or removed members, has one more line in the file of `--left-out`: a `leave` of `scim/left-out/ID`. That changes no access, but has the directory follow the request.
