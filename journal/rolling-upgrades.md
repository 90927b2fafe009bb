# Upgrading a running fleet

**Decision.** The state machine takes its edition from the cluster version, so nothing that 0.3 cannot read is written until that rises. Older servers put the rise off for an hour at most, and stay admitted.
CI upgrades a real fleet of the last release.

**Status: stands.**

## The problem

The upgrades to 0.2 and to 0.3 each stopped every check. 0.3 promised that the next would not, but its rolling test ran one binary, whose two versions were the same. Reading the code found these traps:

| trap | what became of it |
| --- | --- |
| Every entry named the newest edition, so a fourth would stop each old node. | Entries go on naming the third. See below. |
| A link did not tell its version. | `Link::version` |
| A region's format must match exactly, and CONTRIBUTING.md advised raising it. | The region, deltas and the caches' snapshots are frozen. |
| The same advice for a checkpoint forces a download, which can outlast a check's wait. | Frozen too. |
| Snapshots ignored the cluster version, and 0.3 refuses one that goes on. | `FourthAdditions` is written only from version 13 on. The disk's format mark is unchanged. |
| The version rose while an old server was down, which was then turned away. | Links to servers are exempt. |
| Fuel counts reads, so a quicker path can replay differently. | [735 recorded histories](replaying-0.2.md#release-03) of 0.3 must replay exactly. |

An eighth was the file of saved ranges. It named the newest version, so a node that went back would have ignored it, and after a power cut its caches would have downloaded the whole state. It now names the oldest.

## Who chooses an entry's edition

| option | verdict |
| --- | --- |
| Pass the edition to each encoder | Dozens of callers, and entries nest: fuel, a search and a stage each wrap an encoded entry. An entry that is encoded before the rise can commit after it, so the editions of a log would go back and forth. |
| Rewrite the tag as an entry is proposed | The nested tags would stay, and an old node decodes those too. |
| A global in the process | Unit tests run several clusters in one process. |
| **Entries name the third edition, and the state judges them by the cluster version at their position** | Chosen. The version is replicated state, so all nodes change rules at one position, and no old node gets past it. No encoder changes. |

A plan is made on a fork, and could be made by the old rules and carried out by the new. So the entry that raises the version forgets all jobs, as a new leader's first entry does, and they plan again.
`State::empty` has the newest version, so that unit tests and the oracle try the newest rules. Only a node starts lower.

## When the version rises

Nodes are upgraded first, so that a new cache seldom meets an old relay. If the version waited for nodes and relays alone, it would rise with the last of them, and nobody could try the new nodes and then go back.

| option | for | against |
| --- | --- | --- |
| wait for every server, as 0.3 did | the whole upgrade is the trial | one private cache keeps the mended rules from everybody, for months |
| a command that finishes the upgrade | the operator decides | whoever forgets it keeps known wrong answers |
| a fixed delay | easy to explain | a fleet that is wholly upgraded waits for nothing, and 0.3's runbook says that the rise follows the last member |
| **older servers put it off, for an hour at most** | the operator tries the nodes before upgrading the agents, and a finished upgrade ends by itself | a script that upgrades everything leaves 10 s, unless it pins a node with `--max-version` |

Those 10 s cover a restarted node, which has no links at first and so sees nobody older. Agents need no trial, since they can go back at any time.
A new cluster, a restored one, and one from 0.2 rise at once, as they have nothing to go back to.

The leader knows no list of relays. So a site's only relay that is down for the whole upgrade is turned away, and its servers use the nodes until it is upgraded.

## The test of two builds

`inforce-lab verify --upgrade-from` starts a fleet of 0.3 with a site and holds. Each server has workers of both releases. It upgrades nodes, relays and agents, and goes back, with two agents and a relay last, which is the order of 0.3's runbook seen backwards.
It then upgrades nodes and relays through the rise, with one server down throughout. On the way it kills the leader and a relay, freezes a cache, and empties disks, so that each build loads the other's snapshots.
A run has about 30 restarts, 11,000 writes and 2 million checks, and takes 95 s.

The checker already let a restarted server refuse. A new reach, `Restarted`, takes that leave away from its workers. The administrator gives up no request, and each must be decided within 10 s.

**Two failures on too few cores.** The run keeps every bound on waits, with requests of 20,000 changes. With 0.3 optimised it passed twice. With both builds unoptimised, on 4 cores of a machine with a load of 30 to 40, it failed twice:
once 3 small writes took 0.6 to 0.7 s and the large one 3.7 s, and once 2 checks waited 0.5 s. Each time a site's relay was 0.5 to 0.7 s late just as a large request committed. Nothing was refused.
We did not find out whether that is only the machine. No other stage has a site together with large requests. For a while the run sent 12,000 changes, and left the tight bounds beside them to `verify-large`.
That loosened a fault test after it had failed, and a second reader took it back. The stage asks for 7 cores, and had failed on 4. With every bound and 20,000 changes, it passed 4 runs of 4 on 32 cores, beside four other stages of `verify`.

**Building the old release.** A build directory of its own would compile every dependency again. `CARGO_BUILD_BUILD_DIR` shares those, and keeps the two programs apart from today's. It comes after the builds that more tests wait for.

## Old SDKs

No fix of 0.4 changes what a check answers from a region, so an old SDK's checks are right. `status` lists older agents and private caches, whose links show their version.
The fixes to filters and to held sessions lie in the SDKs' own code, so an agent [notices an old SDK](old-sdks.md), and `status` names its server.
