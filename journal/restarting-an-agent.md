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
Its twin showed once in `a_planned_restart_of_an_agent_refuses_no_check`, at a load of 140. A worker read the reason `starting` while the old agent freed its region, and found the file unlocked afterwards. It now reads the reason again. We inferred that cause from the code and the logs, and a unit test has the scene.

**What remains.** The HTTP port is closed between the two processes. A socket that the supervisor keeps open would mend that.

## A state of any size

300 million grants take about 10 s to load, which is twice the wait. Measuring the other end showed a second limit: giving back 2 GiB of mapped shared memory took 1.0 s on a busy virtual machine.
The old agent does that before the next can start, and checks wait only 1 s for a successor to appear.

| option | verdict |
| --- | --- |
| The new agent loads beside the old | No check waits. It needs twice the memory, two owners of one directory and one port, and a supervisor that overlaps them. Not built. |
| The new agent adopts the old region | No check waits long. But "closed for good" (C5) is what lets a successor leave in its name, and an agent that stays down would keep the memory. Not built. |
| A longer fixed wait | A successor that cannot reach the nodes would block every check for that long. |
| **The wait's clock stands still while the agent frees the region or reads the checkpoint** | Chosen. The agent moves the lapse forward, so the region's format stays. A check waits 60 s at most. |

So checks block where they were refused, and neighbours remain the way to avoid the wait. An SDK of 0.3 still ends each call after 5 s.
This was tested with a checkpoint that takes 7 s to read, and not with a large state. [Loading on all cores](loading-on-all-cores.md) has since shortened the wait.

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
