# Poison entries

**Decision.** If one committed entry crashes every node, the nodes stop retrying it and wait (they *park*). An operator runs `inforce skip`, which
founds the cluster anew from one node's log, without that entry's effect.

**Status: stands.**

**Problem.** Every node applies the same entries, so an entry that crashes one node crashes all, and again at each start.
A `define_role` request of a few megabytes did so by using up the memory. That cause is fixed, but the next will be one that nobody
has thought of. The only way out was a restore, which loses every change since the backup.

A way past must be the same on all nodes, audited, and never lose an acknowledged change silently. The hard case is an entry
that was applied and acknowledged, and crashes only on replay: caches, snapshots and perhaps a running node still hold its effect.

## Options

These were compared by reasoning. Nothing here was timed.

| option | why not, or why |
| --- | --- |
| Catch the panic, and go on | A kill for memory cannot be caught, and strikes some nodes only. They would diverge. |
| A flag on each node | A node that lacks the flag, or whose snapshot holds the entry, diverges under the same history hash. |
| A later log entry that cancels the poison one | Raft must commit while nothing applies, and every replay must look ahead. A node that did apply the entry serves the other state until it reads the cancellation, and must then undo a snapshot. |
| **Found the cluster anew from one node's log** | The state is computed once, so there is nothing to disagree on. A restore already makes old disks (D2) and old caches (H1) reload. |

The price is that the state is copied to every node and cache. They are all refusing by then anyway.

## Why nothing else is lost

Parked nodes take no part in Raft, so their logs stand still, and the highest of them holds every committed entry. The founder
stops answering D1 *before* it checks that the others are parked. A peer that is then unparked cannot finish its repair until the
founder has swapped in the new log, or has crashed and changed nothing. **A change to D1 that stops waiting for every voter must keep this.**
[D5 and D6 do](unattended-recovery.md#what-the-model-lacked).

## Knowing the entry, and whether it was acknowledged

Around each batch a node overwrites a small file, unsynced: 3 writes to the page cache. A kill for memory leaves no last words, but
leaves this file. The next run takes that batch one entry at a time. The `define_role` crash came later, on the audit trail's thread.
So after 3 runs in a row that get no further, a node takes every entry alone and waits for that thread each time.

At first every run that got no further counted, even one that was stopped with SIGTERM. [The review of a6aca4c](review-of-a6aca4c.md) found that 3 such stops made the next replay 30 times slower.
A run that is asked to stop now says so in the file, and the next run blames no entry for its end. The process does not wait for the batch in hand, which may hang.

The file also holds the highest position that was used, written before any reply, feed or read can show it. If that is below the entry on every member, no client
was told of the entry or of any later one, and no server answered by it. After a reboot, with a voter absent, beside a learner, or once [any voter's disk was replaced](bugs/skip_calls_a_used_entry_unused.md), this is unknown, and counts as acknowledged.
The command then refuses without `--accept-loss`, and the audit trail records which case it was.

## Limits

- With `--accept-loss`, later entries are judged again, and may be turned down. The trail shows their new outcome; nothing lists the differences.
- A snapshot that crashes on loading, or an entry that hangs without crashing, is not covered. Killing a node 3 times during the hang does park it.
- The record of a skip bears the skipped entry's time, not the operator's.
