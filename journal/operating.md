# Deployment files that cannot be run here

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

## Left open

A restarting agent's workers refuse until its successor has loaded. [Versions](versions.md) has how releases run side by side.
