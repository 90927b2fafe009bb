# Restarting an agent without a refusal

**Decision.** A stopped agent's checks wait for its successor: for the grace period until that has started, and then for up to 5 s in all while it loads.

**Status: stands.**

## The problem

An agent that stopped zeroed its deadline, and every check failed at once until the next agent had loaded its checkpoint. So each upgrade and each change of settings refused checks, unless workers had neighbours.
SIGTERM does not say whether another agent will follow.

| option | what it costs | verdict |
| --- | --- | --- |
| The new agent loads beside the old one, and then takes over | No check waits. It needs twice the memory, two owners of the directory and the port, and a supervisor that starts before it stops. `systemctl restart` does not. | no |
| The new agent adopts the old region | A wait of a few milliseconds at any size. But the allocator's state is in the old process, a region would have two writers (C6), and an upgrade that changes the format would need the next option anyway. | not tried |
| The old agent asks for a long lease before it stops | Every write waits for that lease. | no |
| **Checks wait, as they do after a lapse** | After a stop for good, checks block until 1 s has passed, and only then fail. | **yes** |

Waiting only for the grace period would not do, since a checkpoint of 60 million grants takes [1.1 s of CPU](starting.md) to load.
So the successor takes the old region's lock and sets its reason to `starting`, for which a handle waits longer. If the successor dies, the lock goes, and checks fail at once.
The new region inherits the moment of the lapse. A reload after too long an absence takes the same path. One into another history does not, since that may be held for minutes.

A trap: a worker could open the old file, lose its core, and find the file unlocked after the successor had replaced it. That read as a dead agent. It now checks that the file is still at its path.

**What remains.** The HTTP port is closed between the two processes. A socket that the supervisor keeps open would mend that.

## Two older faults

**A notice that could not be written.** Workers believe a neighbour only as far as `PATH.histories` allows, and took a missing file to mean that no agent runs. An agent whose directory was gone, or out of inodes, could therefore not keep them from a neighbour that followed replaced nodes.

| option | verdict |
| --- | --- |
| A missing file allows nothing | A server whose agent has never started could no longer fall back, which is what neighbours are for. |
| The agent exits | Its workers then believe the neighbour all the same. |
| An abstract socket | Containers that share the directory do not share those. |
| **A read lock on one byte of each directory above**, numbered by a hash of the path and of the text | It needs no room and no right to write, ends with the process, and also shows a file to be out of date. |

Any user can lock `/dev/shm`, and so keep a worker that has no notice from falling back. That is a refusal, and never a wrong answer.

**The `histories` file of 0.1.** An agent of 0.1 that had left a history wrote that file until its next checkpoint, and 0.2 ignored it. If it was upgraded meanwhile and the old nodes were too, it could load from those again. The file now becomes founding records at the first start.
