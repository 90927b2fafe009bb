# A search among clocks and founding records

A reader who had written neither tried to break the rules for paused machines (C10, C11, K1, K5, N6, N7, D11) and for histories (H1 to H6, D3, D8).
The aim was a stale answer, a lost change, a real cluster that a slip retires, or healthy servers that refuse.

The method was to read the code that no model runs, and to try each suspicion on real processes on loopback: 3 nodes, 1 spare and up to 3 agents.
The machine is a guest with no host clock, so the default clock was `none`. Most scenes ran once or twice.

## What broke

| scene | what happened | now |
| --- | --- | --- |
| A server follows a restore, and its neighbour follows the old nodes. | Once its lease lapsed, a handle that had denied a revoked user allowed her. It took any history that it had not seen for a newer one. | The neighbour must say that its history replaces the handle's (K2). |
| `init --force` runs on a spare that one healthy server lists. | The serving cluster retired. Plain `init` had advised the flag. | It is refused (D3). |
| A rehearsal's backup is restored for real, beside the running cluster. | The same, since the command looked for old nodes only at the rehearsal's addresses. | It is refused, if a server dials the new nodes. |
| `roster add` names a node that is down, and that has a trial's disk. | Every server refused, even after that node was emptied. In release 0.1, emptying it was enough. | A node joins only once it answers. |
| An administrator whom the new cluster has dismissed asks a retired node. | She got an export and the audit trail. | It answers only root (H5). |
| A real server returns from a drill under another authority. | It kept refusing, since its stored record replaced the real history. | It drops that record (C9). |
| A restore lacks `--old-nodes-are-stopped` by mistake. | `release` said "Servers answer again." | It says that this is a rehearsal. |
| Root revokes at a rehearsal, or backs up a retired node. | Both succeeded. | They need `--at-rehearsal` and `--at-retired` (H5, H6). |
| A server reboots during a hold, and its neighbour follows the old nodes. | The agent knew of the restore but had no region, so its workers allowed a revoked user. | A cache posts what its records rule out (K2). |

Each scene was run again after its fix, and held.

For the neighbour, the simpler rule was to believe only the own cache's history. That would have stopped the workers of a dead agent, and handles with no cache, at every restore.

The records are posted beside the region, and not in an empty one, since a region has one origin and a cache may know of several. To believe no neighbour while an agent has no region would have stopped the fallback during every load.

`roster remove` of a node that never answered still fails. Nothing replicated tells its name from a misspelt one, and a misspelt removal must not succeed.

## What is left

- **A step of the RTC passes for a revert.** With a made-up RTC, a step of 5 s on all 3 nodes had them repair their disks, and no check was refused. With 1 node dead, checks were refused until it returned.
- By reading only: **the peers' clocks never make a node suspect a revert**, so one with no host clock, RTC or vmclock misses it.

## What held

| scene | result |
| --- | --- |
| Each node is killed in turn, and in one run also frozen, under checks and writes, with `--clock none`. | No wrong answer in about 61,000 checks that each followed an acknowledged write, over 3 runs. |
| A grant waits for a frozen node, on an old and on a new connection, while another node takes its revocation. | It stayed revoked, 6 times of 6. |
| `restore` is killed as each node in turn stores its record, and is run again. | The server followed, with no amendment. |
| A rehearsal and two restores come from one backup, and a server is down for the last. | Both servers followed. |
| Release 0.1 restores twice, or forces an `init`, and is then upgraded. Agents have stopped in each of its histories. | All followed. |
| Every member's file of records is overwritten with junk. | All started and served. |
| An agent's disk is full during a restore. It restarts while only the old nodes run. | It refused, and the old node that was asked had retired. |
| A server that lists only the old nodes is frozen through a restore, while they run. | It allowed nothing, since another server had retired them. |
| `roster add` names a running node that has a trial's disk. | It was refused, and the server went on. |

One wrong guess: 4 checks were refused, or gave an answer that was not recorded, in a first run of the first scene, which looked like a fault in the rounds.
In the repeats, 3 separate clusters lapsed for 1.1 s in the same millisecond, one of them with `--clock steady`, and each refused 2 checks. Another program had used up the machine's memory.

The code for the host's clock, for vmclock and for the SDKs' waits was only read, the last only in passing. No real guest was paused in this search.
