# Versions

**Decision.** Neighbouring releases run side by side, and every release reads the files of all earlier ones. The cluster version chooses the rules of each entry and the format of the nodes' snapshots.
It rises once all nodes and relays speak the newer one, and servers may stay behind. [CHANGELOG.md](../CHANGELOG.md#compatibility) says what is promised.

**Status: stands.** [Upgrading a running fleet](rolling-upgrades.md) has what 0.4 changed, and the test of two builds. This page has how the machinery began, before release 0.1.

**The problem.** Each member used to speak only one wire version, and that number has risen since b708eb6. So every upgrade would have been a downtime of the
whole fleet. Nothing tested that an old disk still loads, and postcard encodes by order alone, so swapping 2 fields of one type compiles and passes every other test.

## Withdrawing the first upgrade

A node replays its log after a restart, and must reach the outcomes that clients were told. So each entry names the *edition* of the rules that judge it.
Until a6aca4c we kept every old edition and every old disk readable, although no release had been tagged and nobody ran one. [The review of a6aca4c](review-of-a6aca4c.md) counted `Edition` on 217 lines in 44 files,
with 27 branches. The second of the 3 editions began and ended between two commits that were never released, and the first kept known holes open: under it, a suspended administrator kept their rights.

| option | for | against |
| --- | --- | --- |
| keep all 3 editions | a cluster of b708eb6 could be upgraded | there is no such cluster, and every new rule needs a branch and a test of the old one |
| a program that converts old disks | the branches leave the product | it must replay the old log by the old rules, so it holds the same code |
| delete editions and versions altogether | shortest | the first release could then never be upgraded without a downtime |
| **delete the old rules and readers, and keep the means** | one set of rules; the tag costs 1 byte in an entry | development clusters must be made again |

What stays is an entry's edition tag, version negotiation with its rolling test, the golden files, and `record.sh`. Only the code that decodes an entry knows of editions,
so a second one must be passed to just the rules that differ.

**An old disk must not pass for a damaged one,** since a node sets a damaged log aside and carries on as empty (D3). A new snapshot tag alone would not do, because a young
log has no snapshot. So the log's `format` file, which has a checksum, was raised too. The node used to read that file only after it had tidied the directory and
opened the audit trail and the feed; now it reads it first. An archive file of another version used to count as torn, and the archiver would have appended after it. Now both
`archive` and `restore` refuse it. The audit trail's segments did not change format, and only a snapshot names them, so they need no check of their own.

**The wire versions were renumbered, from 5 and 6 to 7 and 8.** Builds from before 0.1 use the old numbers for other formats, and are now turned away at the handshake.
At first we kept the numbers, because the benchmark's hostile scenarios dial nodes themselves. That is the price: to play those against a6aca4c, build the driver from a commit
before the renumbering. For that driver's sake, `Status` still keeps the defaults for the fields that [the baseline](baseline.md) lacks.

## Who raises the cluster version

These options were weighed, and only the last was built. No figure here is a measurement of speed.

| option | for | against |
| --- | --- | --- |
| a version for each link, and nothing more | no new state | a node encodes a range once for all its caches, and an entry is applied by nodes that its sender has no link with |
| the operator finalizes, as in CockroachDB and Kafka | the way back stays open until somebody says so | an act, a route, a command, and a step to forget |
| members gossip their ranges | | a second source of truth beside the handshake, and caches would need a message too |
| **the leader raises it, as in etcd, from its own open links** | every node and every cache already has a link to the leader, and ALPN already picks the newest protocol in common | a server that is down at that moment is not waited for |

`--max-version` gives the second option to whoever wants it. Until 0.3, a server that came back with an older release was turned away. [Now it is admitted](rolling-upgrades.md#when-the-version-rises).
A node that is down *is* waited for, since it would stop at the entry.

The leader can be wrong: an old relay may connect between its look and the commit. So safety does not rest on the look. Each node refuses to send on an older link
from the moment that it applies the entry, before the feed hears of any later one.

## Golden files

Samples written by hand show only the variants that somebody remembered. So `lab/golden` derives each format from its type, with a deserializer that makes
values up until it has been asked for every variant. That reaches into openraft's types too, so a change in that library shows. `serde-reflection` does the same,
but keys types by their serde name, and our messages hold several different `Result`s. What is encoded by hand (deltas, snapshots, audit segments, archives,
the region) has a sample of bytes.

Not held by a golden file: the framing that `raft-log` puts around our records, and the JSON of a SCIM operation in the log. Only [a recorded disk](#the-fixture) can cover those.
A checkpoint's framing has no golden file either, but it has a checksum, and a checkpoint can be thrown away.

## The fixture

`record.sh` runs a release through the changes below, once before a backup and once after it. It keeps 3 disks, the backup, the archive and the release's own answers, which for 0.1.0 is 243 kB.
One disk has a snapshot, and the other two have only their logs. `releases.rs` starts today's build on the disks and compares the answers. It then loses every disk, restores the backup with the archive, and compares again.

| area | what the fixture holds |
| --- | --- |
| grants | roles, parents, groups, expiries, a suspension, an offboarding and idempotency keys |
| stores | a model, a bound relation, and tuples with a wildcard, a userset, a condition and an expiry; tombstones |
| the sweep | an offboarding of 30,001 tuples, which the snapshot and the backup catch half swept |
| people | administrators and their tokens; SCIM users and groups; emergency accesses, reviewed and not |
| the audit trail | a sealed segment and the open one |

The fixture of 0.3.0, which is 1.7 MB, adds scopes, enrolments, revoked certificates and tokens, a team's store, a binding to some groups, closed and deleted stores, retired models and a ceiling.
It leaves out changes to the set of nodes, a skip, a trim, an amendment and a seal.

Tokens last a year at most and idempotency keys an hour, so both the script and the test preload a clock that says January 2026. Certificates are issued afresh.

Nothing can pause the sweep, so the script races it, and fails unless the backup's position shows that it won. Asking for the backup once the offboarding was visible lost that race in 3 of 5 runs on a loaded machine.
Sending both requests at once has won every time so far.

An earlier fixture, of b708eb6, found nothing lost, and went with the upgrade from that commit.
