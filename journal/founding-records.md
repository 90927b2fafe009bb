# Founding records

**Decision.** A cache answers from a history only if, among the founding records that it has seen, that is the only one not replaced. A node that sees itself replaced retires.
A restore is a rehearsal unless the operator says otherwise. The rules are [H1, H5 and H6](../docs/rules-histories.md). Status: stands.

## The problem

About 40 of [the bugs](bugs/README.md) concern restores and other foundings, and each fix had added a mechanism. A cache judged a history by who had spoken for it, in which role and in which order, and forgot part of that at a restart.
A starting node said nothing. [A learner](bugs/restore_to_learners_is_ignored.md) could be neither believed nor ignored, since every rehearsal had to claim to be a real restore.

No random test could reach these cases. Once the simulation ran several histories side by side, 908 of 2,000 seeds gave a stale answer, or 599 without rehearsals. With records, none of 2,000 does.
Nearly all cluster tests also ran another rule than production did, since `--skip-founding-wait` let a founding take late reports.

## The model

[The model](../lab/models/src/foundings.rs) was checked before the nodes and caches were changed. It has 230,242 states with three histories of one node each, and 2,240 with two of three nodes each.
In none is an answer wrong, and from each an amendment lets the right history serve again. Nine mutants give a wrong answer, and two retire the right history: believing an unsigned record, and taking late reports.
The stale answer that remains needs a cache that has forgotten the record, and a majority of old nodes that was never told.

The model has no clocks, so it assumes that the founding wait is long enough. Its operator never lies. Its first version gave each node a flag for starting, which made 1.8 million states and took 36 s. A step in place of the flag takes 3 s.

## The options

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who signs a record? | Any node of the history, from its replicated state. | The operator and the founder, once. That record would die when the founder's certificate is revoked, as it is whenever a node is replaced. Histories of 0.1, skips and forced excuses would each need a way to get one. A node's certificate already passes for an operator's, so the second signature adds nothing. |
| When does a node first show it? | Before the founding, for `init` and a restore. Otherwise when it first grants. | As soon as it has loaded the state. What an interrupted skip leaves behind could then retire the history that went on (D10). |
| How does a rehearsal keep out of the way? | It has no record, and its nodes serve no cache. | A marked record, which every cache, neighbour and relay must remember to ignore. A throwaway authority, which needs new certificates on every spare node. |
| Who amends? | Root, by an audited entry that names both histories. | An operator's certificate, which would then be enough to replace a working cluster. `release --other-nodes-are-stopped`, which replaced whatever servers had lately reported to whichever node got it. |
| Who tells the old nodes? | Caches, and the members that an old node dials anyway. | New nodes that seek them out. A restore that was wrongly called real would then retire production although no server had met it. [That price has since been accepted](hearing-of-a-restore.md). |
| What does another `--node` list forget? | Which histories are rivals, and only if every address has changed. | Everything, at any change, as before. Lists change most often just after a restore. |
| What spares the first `init` its wait? | A note that `up` leaves for the one `init` under the authority that it has just made. | A flag, which would be `--skip-founding-wait` again. A note from `cert init`, which can be copied. |

At first a rehearsal served administrators, since it has their tokens. A client that still listed its node was then told that a suspension was in force, while every server allowed. So a rehearsal answers only root, and enrols no server.

The first `init` also waited at first, since its kind never reached the copy of the state that the wait reads. Nearly every test passed, 10 s more slowly, so one now holds it.

An attempt to break the rule on real processes found these, which are mended:

| case | now |
| --- | --- |
| `init --force` on one spare node that a healthy server listed retired production. So did the real restore of a rehearsal's backup, which names no production node. | Both are refused while a server holds leases. An ordinary restore is not, since its old nodes may be beyond the operator's reach. |
| A retired node gave its export to an administrator whom the new cluster had dismissed. | It answers only root. |
| A server that was borrowed for a drill under another authority refused for ever afterwards. | A cache drops the stored records of an authority that it does not trust. |
| `release` at a rehearsal said that servers answer again. | It says that none follows. |

## What stayed

- **The two halves of an origin.** A worker holds no records, and tells a neighbour of another cluster by them (K4).
- **The generation.** It is in the snapshots of 0.1, and nodes order their own disks by it (D8). No cache judges by it.
- **Skips and forced excuses.** They get their records with no code of their own. As restores they would lose the ballot, 117 lines, but need a durable vote to stop the old history all the same, and a way to restore onto disks that are not empty.
  That was estimated, and not built.

## The price

- A trial's disk under the production authority stops the servers that reach it until an amendment, even while its node is starting. [A voter with an earlier trial's disk](bugs/trial_disk_stops_the_servers.md) has since been excepted.
- A restore or a forced `init` that is wrongly called real can retire production. The way back is a backup of the retired nodes and another restore.
- Servers follow a forced `init` that has replaced their cluster from any one address. Before, they refused unless it had most of them.
- Each restore in a test takes 14 s longer.
