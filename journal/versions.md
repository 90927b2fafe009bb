# Versions

**Decision: compatibility begins with release 0.1, and the leader raises the cluster version from its own links. Both stand.** The upgrade from b708eb6, and from
every commit since, is withdrawn. Their files are refused with a clear error, and are left untouched.

**The problem.** A member spoke one wire version, and that number has risen since b708eb6. So every upgrade would have been a downtime of the
whole fleet. Nothing tested that an old disk still loads, and postcard encodes by order alone, so swapping 2 fields of one type compiles and passes every other test.

## Withdrawing the first upgrade

The last round kept every old disk readable, although no release had been tagged and nobody ran one. The review of a6aca4c counted `Edition` on 217 lines in 44 files,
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

**The wire versions were not renumbered.** The benchmark's hostile scenarios dial nodes themselves, and must still reach a6aca4c. So a member of a6aca4c is not turned away at the
handshake, and must not be mixed with newer ones. For the same driver, `Status` keeps the defaults for the fields that [the baseline](baseline.md) lacks.

## Who raises the cluster version

These options were weighed, and only the last was built. No figure here is a measurement of speed.

| option | for | against |
| --- | --- | --- |
| a version for each link, and nothing more | no new state | a node encodes a range once for all its caches, and an entry is applied by nodes that its sender has no link with |
| the operator finalizes, as in CockroachDB and Kafka | the way back stays open until somebody says so | an act, a route, a command, and a step to forget |
| members gossip their ranges | | a second source of truth beside the handshake, and caches would need a message too |
| **the leader raises it, as in etcd, from its own open links** | every node and every cache already has a link to the leader, and ALPN already picks the newest protocol in common | a server that is down at that moment is not waited for |

`--max-version` gives the second option to whoever wants it. A server that comes back with an older release is turned away, and refuses checks: that costs
availability on one server, and never an answer. A node that is down *is* waited for, since it would stop at the entry.

The leader can be wrong: an old cache may connect between its look and the commit. So safety does not rest on the look. Each node refuses to send on an older link
from the moment that it applies the entry, before the feed hears of any later one.

## Golden files

Samples written by hand show only the variants that somebody remembered. So `lab/golden` derives each format from its type, with a deserializer that makes
values up until it has been asked for every variant. That reaches into openraft's types too, so a change in that library shows. `serde-reflection` does the same,
but keys types by their serde name, and our messages hold several different `Result`s. What is encoded by hand (deltas, snapshots, audit segments, archives,
the region) has a sample of bytes.

Not held by a golden file: the framing that `raft-log` puts around our records, which only the fixture covers; the JSON of a SCIM operation in the log, likewise;
and a checkpoint's framing, which has a checksum and can be thrown away.

## The fixture

`record.sh` ran b708eb6 through each kind of change, once before a snapshot and once after it, and kept 3 disks, a backup and the old build's own answers: 15 kB.
Tokens last a year at most and idempotency keys an hour, so both the script and the test preload a clock that says January 2026. Certificates are issued afresh.
The test found nothing lost. The fixture and the test went with the upgrade. The script stays, to record 0.1 for its successor, and the test that reads such a fixture is
in a6aca4c, in `crates/cli/tests/cluster/upgrades.rs`.

## What is not tested

Versions 5 and 6 were born in one release, and differ only in enrolment. So the rolling test runs one binary, whose members announce different ranges and
really refuse each other's versions. Two *builds* have never run side by side: b708eb6 speaks only version 3.
