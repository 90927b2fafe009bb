# Disks that come back empty or old

**Decision.** A node never trusts its own disk. At every start it repairs the disk from the other nodes before Raft runs ([rules](../docs/rules.md) D1
to D4), so a disk that comes back empty or old loses no acknowledged write.

**Status: stands.** [Starting without an operator](unattended-recovery.md) adds two ways to finish the repair while a node is absent.

## The problem

Raft assumes that a disk forgets nothing. Operators restore machine snapshots and replace volumes all
the same. [The design study](design-study.md#bad-disks) tried it: with one holder of the last writes down
and the other wiped, the wiped one elected the third. 1,000 acknowledged writes vanished, and nothing
said so. Here those writes would be revocations.

## The options

The first three rows are from that study.

| option | what happens |
| --- | --- |
| Let the leader accept a log that went back (`allow_log_reversion`). | The loss above. |
| Give an empty node a new name, as openraft and etcd advise. | Safe for an empty disk, but needs an operator. An old disk looks like a good one, so nobody would think to. |
| Do not vote until the leader's read index is applied. | Lost nothing in the trial, but after a power cut there is no leader and nobody may vote. In the model a read index lost a commit 144 times in 3M runs: it does not make up for a forgotten term. |
| Repair at every start: through a new commit, or else by asking everybody. | No loss in 111M runs of the model. A first draft that asked once, not twice, lost a commit 7 times in 30M. |

The price is availability. With three nodes and one dead, a second that merely restarts waits for the
dead one, where plain Raft would go on; it cannot know that its own disk is sound. `inforce excuse` is
the operator's way to say so. With five nodes, a restart waits only if two others are dead.
That price proved too high, and [D5 to D7](unattended-recovery.md) have since removed most of it.

## What changed in the building

**A log that only lacks its end is extended in place.** The rule as designed always copies a peer's
snapshot and log beside the node's own, because a copy in place lost commits in the model. But under
load *every* restarted node is behind, so each would fetch the whole state. The loss came from
overwriting: for a while the log is lower than it was. Appending to a log that is a prefix of the
peer's never lowers it, provided that the term is raised first. We added this to the study's model
and ran its sound cases again, 3M runs each, with no failure; with too many bad disks it still fails,
as it must. Any other log is still copied and swapped in, [from the node's own snapshot if that will do](base-and-deltas.md#coming-back).

With 5M grants (a snapshot of 79 MB) on loopback, at a load of about 100 on 32 cores, a restarted
node was in Raft again after 0.64, 0.75 and 0.79 s, and a wiped one after 0.77, 0.88 and 0.89 s. So on
loopback the gain is small: most of both is loading the state. It is there for real networks and for
twelve times the state, where we have not measured it.

**A removed voter is asked until it is forgotten.** The rule asks it until an entry that was written
after its removal committed has been applied, and entries do not say what their author knew. But Raft
writes a membership only after the last one has committed, and R3 ends every removal with one. So a
node asks the voters of the last two committed memberships and of all later ones. That needs the
commit position on disk; it rides along with the next write, and gets a sync of its own only when
it passes a membership.

**`init` and `restore` write to one node only.** It checks that all logs are empty and writes the
first entry, or the backup as a snapshot. The others get that by their ordinary repair. So does a node
that joins later, before it is even announced.

**A restored cluster begins in a term that is the time in milliseconds.** With a low term, a disk of
the old cluster that turned up during a power cut would hold the highest log, and be copied over the
restored one. The odd term makes it merely an old disk.

**The format's version has a checksum.** Another version must stop the node, and damage must not. A
flipped bit in a bare number would look like the first.

## How it is tested

The repair is one async function over a trait for the disk and the peers, with no runtime or clock. A
seeded simulation polls that very function, at every start of every node of a toy Raft, through
partitions, late and repeated messages, crashes in the middle of a copy, rollbacks, compaction, and
voters that leave and return. The ordinary test run does 5,000 seeds. A run of a million, which
repaired 1,698,522 bad disks, found no failure.

We broke the real code in seven ways, to see what notices:

| mistake | noticed by |
| --- | --- |
| no copy | the simulation, at seed 0 |
| the term is not raised | the simulation, at seed 24 |
| pieces are not checked to continue the log | the simulation, at seed 94 |
| a majority is asked, not everybody | the simulation, at seed 585; and scripted tests |
| one round, not two | scripted tests only |
| logs are compared by length | a scripted test only |
| a removed voter is not asked | a scripted test only |

So 5,000 seeds miss the rare flaws, which is why those have scripts.

## When every disk is empty

[The review of a6aca4c](review-of-a6aca4c.md) found that `init` on emptied nodes turned every allow into a deny, in a fleet that looked healthy. Only the caches remember that there was
a cluster, and they already tell a starting node their positions, for `excuse`. `init` now uses the same reports. We weighed these options, and built only the last:

| option | why not, or why |
| --- | --- |
| ask the nodes once | a script runs `init` as soon as the nodes listen, before any cache has dialled again |
| a cache never follows a history of another cluster | covers servers that are down too, but a deliberate new start then needs a visit to each of 1,200 servers |
| **listen for 4 s** | outlasts a cache's longest dial and pause, 3.6 s, and is paid once in a cluster's life. One server that is heard protects all |

`inforce up` passes `--force`, since its directory has its own authority and says whether it has held a cluster.

## Limits

- The simulation changes voters one at a time. Joint memberships and `init` are tested on
  real clusters, and otherwise only argued. It models the commands `excuse` and `skip` by hand, and only with fixed voters.
- A lone voter has nobody to ask, and a disk from a time when its node was the lone voter believes
  that it still is unless a peer answers. `roster remove` therefore leaves at least two.
- A last record that is the right length but only partly written counts as damage, not as a torn
  tail. On a file system that can leave one, a power cut could set aside more logs than the
  assumption allows. They are kept, but nothing reads them again by itself.
