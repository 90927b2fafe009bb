# Evidence of a session's end

**Decision.** A session is open until it is confirmed, its process has exited, or an operator has struck its server off. An agent keeps its sessions in a register beside the region, and the next agent answers for them. Rule L9 of [the rules](../docs/rules-writes.md#holds) states it. Status: stands.

## The problem

Release 0.4 forgot a session in seven ways: at a restart, for lack of room, beyond 10,000 leftovers, after an hour, 1.25 s after its stream broke, when the agent itself closed an idle stream, and when a copy of the server's disk spoke for it.
Each had been a reasonable guess that the session was over. In one run of an outside checker, 188 removals were `verified` beside open sessions.

The opposite fault is as easy. An application confirms at once when its agent crashes, and nobody hears that. From the next agent's side, it looks exactly like a stuck one.

## Who remembers

| option | verdict |
| --- | --- |
| The last agent stays on record until an operator strikes it off. | Every crash would need an operator. |
| It stays on record until the next has evidence for all its sessions. | The first plan, since it needs no leftovers, and a strike-off ends it. But one stuck session then spoils everybody's removals. It is kept for sessions whose processes are hidden. |
| Applications take their holds again, as in [the patch for restarts](bugs/restart_ends_sessions.md). | A paused application says nothing, and that is the case that matters. |
| A file in `--data`. | A disk can hang, and the cache's thread must write before each hold. An agent that has lost its directory would forget. |
| **A file beside the region, whose sessions become the next agent's leftovers.** | Chosen. It is in memory, and lasts as long as the processes can. Only removals that may concern the same person are in doubt. |

The file has slots of 64 bytes, so a hold costs one write, and its end another. An agent's own slot says that the file has all its sessions. Every failure therefore removes that slot or the file, and the worst outcome is a missing server.
Lack of room in the file refuses no hold.

## What shows that an application has gone

A process is known by its id and its time of starting, so that a reused id hides no exit. A zombie has exited, unless it has other threads. A shared stream belongs to the process that opened it, since a short-lived helper may take the holds.

In a pod, the agent sees no process of the application. If nothing else counted, each replaced pod would stay missing. Every SDK keeps its shared stream open for as long as a session is, so there its closing counts.
That is sound only if the agent never closes the stream itself. Such streams now never time out, and once the agent begins to hang up, their ends count no longer. `SO_PEERPIDFD` would show the process across containers, but needs Linux 6.5, and its descriptor does not outlast the agent.

At a TCP port, a client's timeout or a proxy closes streams, and nothing shows the process. Only a confirmation or a strike-off ends such a session.

## Who speaks for an agent

A reboot ends every session and empties the register, so the file in `--data` now has the boot's id. A copy of the disk looks just like a reboot. Two things tell them apart: a copy of the files has another inode, and a node still hears the original.
The successor asks once, and gives up if the agent is heard. To insist would take the original off the record at the very moment that it falls silent.

A successor used to give the last agent the highest stint, which no living agent could undo. It now leaps 2³² ahead, which still undoes every late request. A node tells an agent whose stint the log has passed, and the agent leaps too.

## What was run

The outside checker's scene of restarts, which had shown the 188 removals, broke nothing in 2,485 receipts beside sessions. An agent in a namespace of its own was tried by hand: a killed application's session ended without an operator, and after the agent's crash the server was missing until the SDK had confirmed.
What the register costs a hold was not measured.

## What it does not cover

- A copy of the whole disk that boots while the original is silent cannot be told from a reboot. The original goes on record again when it is next heard.
- A machine that is reverted to a snapshot with open sessions, and then reaches no node, may be off the record. No message can say otherwise.
- If an agent dies between entering a session and replying, the application never learns the hold's id. That person's removals are `unverified` until the process exits.
- An SDK of release 0.4 sends each confirmation once. One that is lost has the same effect.
- A server that is given another name cannot speak for the old one, since only its certificate says who it is.
- A clean restart still [ends all sessions](bugs/restart_ends_sessions.md).
