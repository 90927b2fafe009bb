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
