# Testing the deployment files and the runbook

**Decision.** `inforce setup` writes the files for each kind of machine. Tests run the units, the alerts and every command of the runbook against the
real program, so that none of them can drift from it.

**Status: stands.** Backups no longer need `rsync` for the audit trail: [`backup` copies it](audit-trail.md#in-backups).

## The problem

Units, manifests, alerts and dashboards are usually wrong in ways that only production finds: a flag
that was renamed, a metric that never existed, a folder that the wrong user owns. We had no running
systemd, container engine, Kubernetes or Grafana, and a validator only knows its own format.

The units and the image have since been run for real: see [packages](packages.md).

## What we do

Each file is held against the real binary as far as it can be.

- **Units.** A script installs them in private namespaces, with the real `systemd-sysusers` and
  `systemd-tmpfiles`, and runs each `ExecStart` as its user. It took 10 s on a busy machine. It is also
  the only test with three Unix users at the region.
- **The sandbox** is the part that this cannot exercise. Once, by hand, we traced a cluster through a
  write, a backup and a frozen agent: it made no call outside `@system-service`, opened only `AF_INET`
  and `AF_UNIX` sockets, and mapped nothing both writable and executable.
- **Alerts** are tested twice. `promtool` has simulated time, so it can test how long each waits, but it
  accepts any metric's name. A real Prometheus on a real cluster proves the names.

To see that these can fail, we misspelt a manifest's field, a container's flag and a unit's setting, and
took the setgid bit off the region's folder. Each failed its test.

## Decisions

- **A metric for each certificate's expiry.** Writing the runbook showed the gap. Expiry ends no open
  link, so a fleet issued on one day would look healthy past its date, until a restart of the nodes made
  every agent dial again. `doctor` warned of it, but nobody runs that on 1,200 servers.
- **Roster changes and backups are audited before they begin**, and not after. An entry made afterwards
  is lost if the node dies in between, and a removed node cannot make one at all. Made before, it also
  judges the operator's right at its own position. The price is that an entry does not prove completion.
  Clients poll a roster change, so only a call that is about to change something makes an entry.
- **Backups still leave out the sealed audit volumes.** At 770 GB a year, an hourly file cannot carry
  them. They never change, so the backup's unit copies only new ones with `rsync`.
- **Agents on Kubernetes update `OnDelete`.** A rolling update would refuse each machine's checks in
  turn, with its workers still in service.
- **`init` is not applied with the other manifests**, or a tool that keeps applying them would answer the
  loss of every disk with an empty cluster.

## From 14 steps to 6

A newcomer needed 14 steps to deploy, and met 3 errors in the documents. Most steps made keys and settings, or mended their ownership.

| option | what came of it |
| --- | --- |
| Keep the steps, and test the prose | Not built. It leaves 3 kinds of certificate, 2 secrets and 2 sample files to be made and edited by hand. |
| A command that logs in to each machine | Not built. Every hospital has its own tool for that. |
| **`inforce setup` writes one directory for each kind of machine**, and `rsync` copies them | Kept. The https ports use the members' own certificates, so a first check needs no second authority. A second run keeps keys and edits, so it also serves to replace a node. |

The price is that a client must expect a name under `cache.inforce` at a server's https port, since a node's issuer can sign no other.

**The test types the pages into a shell.** It boots 9 Debian systems over one read-only root, each with its own systemd and network namespace. It follows the deployment
page, and then every block of the runbook, `nodes.md` and `certificates.md`, with the disasters that they presume in between. A block that nobody runs fails the test. It took 44 s on a busy machine.
The operator's system enters the others' namespaces in place of `ssh`, so no daemon listens. That works only because their PID namespaces lie beneath its own.

Running it all found 2 bugs. `cert revoke --publish` refused a `ca` that came from the config file, because the parser's `requires` overlooks defaults.
Prometheus refused every enrolled server, because Go holds an intermediate authority's own name to its name constraint, which our TLS library does not.
Writing them out showed that the units gave an agent no writable place for its certificate, so it could not have enrolled, and that the Kubernetes nodes lacked their issuers.

## Repeated lines

[The review of a6aca4c](review-of-a6aca4c.md) found one failure logged 1,115 times. The log's client remembered its last failure, but Raft makes a new client for each pre-vote, and libraries have no such memory.
One layer of the subscriber now counts repeats for the whole process, and the client's memory is gone. A limit for each statement alone would have let one dead node
hide the death of a second, and a limit for each text alone would miss a text with a port in it, so there are both. The first 5 repeats pass, because lines
such as "no leader is known" are needed in their order to read an election.

## Left open

A restarting agent's workers refuse until its successor has loaded. [Versions](versions.md) has how releases run side by side.

## What the operator's pages leave out

The operator's pages had 34,000 words, and much of that described mechanisms about which an operator can do nothing. They now keep the steps, the warnings and the limits.
The tables of routes went, since `/v1/openapi.json` has them all. These details of release 0.2.0 are kept here instead.

### The machines' sizes

The sizes leave room over what we measured before [the fixes of release 0.1](bugs/costs.md). A node's memory peaked at 2.6 GB with 60 million grants. In a separate run, 3 nodes used 6.5 cores in all for 1,200 servers.

### A node's start

A starting node loads its last snapshot and replays the log after it, and only then grants leases. Until it is ready, it turns each write away as `not_applied` after 250 ms, so that the client uses another node.
It votes and takes entries while it loads, so after a power cut the first node to finish leads at once. A request of over 2 MiB is not parsed until the servers that
waited for the node have caught up, or for 2 s after it began to grant leases.

To keep the replay short, a node writes a snapshot after 125,000 entries or 32 MiB. It writes one sooner if the entries since the last snapshot were slow to apply.
The threshold is the CPU time that a snapshot takes to write, but at least 0.3 s and at most 1 s.
With 60 million grants and 500 changes a second, a node writes a compressed snapshot of about 0.4 GB every 4 minutes. Raising `--snapshot-every` gives fewer such writes, and a longer replay.

While writes come faster than that, a snapshot can wait, for 1 s for each 8 MB of the last one at most. It comes within 4 s of the rush's end.

| the rush | the log to replay, if the power fails during it |
| --- | --- |
| makes the state grow, as an import does | at most 160 MiB, which is about 3 million grants, 250,000 entries, and what took 4 s of CPU time to apply |
| is any other | the usual length for each 512 MB of the snapshot, and no less |

A node that is behind fetches the entries that it lacks, or else a snapshot and the entries after it. The others keep those entries for as long as it makes progress, up to 128 MiB and twice a snapshot's size.
While its vouches are over 3 s behind another node's, it shows as `catching_up` in `inforce status`, and fails `/readyz`.

If its snapshot file is deleted or damaged while it runs, a node takes a new one as soon as another node needs it.

The file `feed/ranges` in the data directory lets a server go on from a checkpoint that is older than the node's snapshot. Without that file, such a server downloads the whole state.

### A failover

Checks need no leader, so a failover delays only writes.

| the leader | the followers replace it |
| --- | --- |
| has crashed | within about 50 ms |
| is frozen or unreachable, or has crashed behind a proxy | after 200 ms of silence |
| is silent, but still accepts connections | after 550 to 700 ms |
| is silent, and has lately come back from an earlier stall | after twice the length of that stall, kept within the times of the two rows above |

If all disks are slow, an election takes 2 syncs, and the first write after it takes 2 or 3 more. At 800 ms a sync, that is [3 to 5 s](unattended-recovery.md#elections-on-slow-disks).

### Why a backup checks only some segments

Checking takes about 1.5 s for each hour of trail at 500 changes a second. So each backup checks for 1 minute, and starts where the last one stopped. Hourly backups take about 9 days to work through 1 year of trail.

### Why a restore from a seal is held

A cluster that was restored from the same seal before, or from a copy of it, may have accepted revocations, and no file can prove that there was none.

## Fine points of release 0.4

- **The command line's times.** A relative `--expires` counts from the first attempt. Only `restore --until` and the certificates that you issue yourself go by your machine's clock.
- **`--help` as a name.** Where `-h` or `--help` could be a name, as after `inforce suspend` with a cluster in the environment, the command exits with 2. `inforce help suspend` always exits with 0.
- **`check --stdin`.** A line may set `at_least` and `wait_ms`. A refusal or an error has `reason`, `detail` and `retryable`.
- **`status`** reports an outage once every cache has been refusing for 1 s.
