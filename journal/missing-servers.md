# Servers that fall silent with a session open

**Decision.** An agent has the log put it on record before its first hold, and take it off after its last session. One that is on record and on no roll is *missing*. It makes removals `unverified` and delays nothing, until it reports or an operator strikes it off.

**Status: stands.** Rule L8 of [the rules](../docs/rules-writes.md#holds) states it.

## The problem

Rolls forget a silent cache after 2 s. By then its holds have been revoked, but only its application can end a session. So an offboarding 4 s after a cut [was `verified` beside an open session](bugs/cut_off_session_gets_a_clean_receipt.md).
The nodes cannot tell a server that is cut off from one that was scrapped. Somebody has to say which it is: the server, or a person.

## Options

| option | verdict |
| --- | --- |
| [Keep silent caches on the rolls](attempts/silent-servers-stay-on-the-rolls.patch). | Tried. One crash spoilt every verdict with no way out, and a restart of the nodes brought the false verdict back. |
| Nodes log a cache when they first see it on a roll. | Not built. A hold could begin before the entry, and a power cut then loses it. Rolls also lack the server's name, which an operator needs. |
| Pass the agent's request through its relay, with the leases. | Not built. It takes four new messages on the busiest links. Servers must reach the nodes anyway, to renew their certificates. |
| Log whose sessions each server has. | Not built. It would spare other people's removals, at the price of an entry for each session. |
| **The agent asks a node, and takes no hold until its cache has that entry.** | Chosen. Two entries for each busy spell of a server, and no change to leases. |

## Details that mattered

**The record names a process, and not a server.** Pods share a name, so one that reports must not clear another. An entry for each incarnation was the first plan. But after a change of binding, the first server to reload would then put an entry beside that change, and end [every other server's sessions](bugs/reload_ends_every_hold.md).
So the second half of an incarnation's random name is now its process's. Rolls carry it with no new message, and 64 random bits remain.

**Missing is a count of its own.** Adding it to the unheard would have put a warning on every grant, and made each change of binding wait 1.25 s for as long as any server was dead. It shows only in the receipt of a request that may end sessions.

**One node's word is enough that nobody is missing.** The unheard are taken from the worst node of a majority, since only a majority is sure to know of a cache. Every node has the whole record, so the best one decides here. Otherwise a node that cannot hear one site would spoil the verdicts of all.

**The simulation found two false alarms**, by its demand that a healthy fleet misses nobody. At seed 135, an entry overtook its cache's way onto the rolls. An agent now dials at once, and states nothing until it is covered.
At seed 360, servers that one node had unheard and another did not were called missing. They now count as unheard.

**A clean stop had to change.** An agent used to drop its holds and go. In a rolling update the application has just died, and its holds are kept for up to 2 s, so every replaced pod would have stayed missing.
It now revokes its holds, serves on until their sessions have ended or run out of time, and goes off the record.

**A server's next agent speaks for the last**, whose name it finds in its directory. The file exists only while that one is on record, so a disk image that is cloned later carries no name.

**A server that was struck off may return.** An agent whose cover has lapsed takes no hold until it is on record anew. It also repeats its statement every 30 s, which takes no entry.

## What it costs

A server's first hold after 10 s without any waits for a handshake and a commit, so it needs a leader. So does the first after a lapse. Holds that stand need neither.
A server that dies within 10 s of its last session is missing although nothing is open, and so is one that loads afresh then, until it has loaded. While any is missing, everybody's removals are `unverified`.

## What it does not cover

- An agent of release 0.3 never goes on record, and no agent does before the cluster is at version 13.
- In release 0.4, a server's next agent knew nothing of the last one's stuck sessions, and cleared them. [L9](evidence-of-a-sessions-end.md) has mended that.
- A restore or a forced `excuse` may lose entries, so it [replaces the record by a stand-in](bugs/restore_misjudges_missing_servers.md), which only an operator can strike off.

## Fine points of release 0.4

- **A strike-off** goes into the audit trail.
- **A distant server.** Writes do not wait for a server whose leases end before they arrive, which is why removals are `unverified` while it has holds.
