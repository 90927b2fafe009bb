# Following PostgreSQL

**Decision.** A feed claims its source in the log, and each of its requests carries that claim and an LSN. It begins every run by comparing the store with the tables, and streams from a temporary copy of its slot. A wait for a commit is answered by the feed, through a question that a node puts to it, and adds nothing to the log.

**Status: stands.** Since 0.5 [a wait is a verdict](a-wait-is-a-verdict.md), and the cursor [has a history](never-going-back.md).

## The problem

In a hospital most access changes in a rota or an admissions table, so the promise starts too late. A hand-written feed, tried as a new user would write it, brought back a deleted shift through a late worker, and undid a verified `revoke-all` at its next run.

## The cursor

The options on this page were weighed by reasoning, and only the chosen ones were built.

| option | verdict |
| --- | --- |
| The slot as the only cursor | A frozen feed that wakes would write old changes again. That is the hand-written feed's bug. |
| A grant, guarded by a precondition | It needs no new state. But the feed would need the right to change grants, and every export would carry the cursor. |
| The LSN alone, which may only rise | A restored database gives out lower ones. And two feeds that have each compared could not be told apart. |
| A counter, compared and set | It starts again when a source is dropped and made anew, and then an old feed is ahead of it. |
| **The position of the newest claim, and an LSN under it** | Chosen. A position is never given twice in one history, and the header `Inforce-Origin` keeps a feed out of the next. |

The cursor is a request's first change, and no new field. So fingerprints, staging, the audit trail and the archive needed no new form. A staged request is judged by it again at its commit. The state holds a name, a store, the relations, [a digest of the file](bugs/older_file_takes_a_source_over.md), a position and an LSN for each source.

Ownership is by relation, and not by tuple, which would cost memory for each of 300 million. The price is that a tuple written by hand cannot stand beside a source's in one relation.

## One way to begin

A deletion in the stream has only the row's key, and a tuple stands while any row gives it. So the feed needs every mapped row.

| option | verdict |
| --- | --- |
| Ask the table whether another row gives the tuple | Wrong. A commit that waits for its standby is in the stream, but no query sees it yet. |
| Counts in the replicated state, or on the feed's disk | The first is paid for by every node. The second is not there for the feed that takes over. Gaps would still need a comparison. |
| A new slot with its exported snapshot, at each start | Making a slot waits for running transactions, and a commit that waits for the feed is one. Neither would ever end. |
| One lasting slot, a plain snapshot, and the commits that it does not show | Our first plan. But a slot forgets what is confirmed on it. A deletion that the feed has confirmed, and that still waits for a real standby, is then in neither the stream nor the snapshot, and a restart brings the access back. |
| The same, confirming only what is visible | A commit becomes visible only once it is confirmed. |
| **The same, streaming from a temporary copy of a slot that is only moved past visible commits** | Chosen. `a_deletion_that_still_waits_for_a_real_standby_outlasts_a_restart` is that scene. |

Every gap then takes the same path as the first copy, so that path is the one that the fault test runs. It also never grants, on the way, what has been revoked since. The price is that each start reads everything, and no commit comes into force meanwhile.

A `TRUNCATE` that waits for the feed keeps its lock, so a starting feed cannot read that table. It need not: it passes over a locked table, and goes on if the stream then truncates it.

`ALTER TABLE … USING`, a swap of names and a renamed label of an enum change rows with no word in the stream. So a query of the catalog runs twice a second, and before every answer to a wait. We first meant to watch `relfilenode`, but a `TRUNCATE` and a `VACUUM FULL` change that too. It watches the `xmin` of the mapped columns' rows in `pg_attribute`.

## The wait

An application's LSN is the end of the whole log, which is usually beyond the last mapped commit.

| option | verdict |
| --- | --- |
| Wait until the cursor in the state passes it | The feed would have to write an entry, and an audit record, whenever any table of the database changes. |
| The feed tells each node how far it has come | After a failover that has lost commits, the new server gives out the same LSNs again, and an old report would end a new wait. |
| **A node asks the feed after the wait has begun, and the feed asks the database** | Chosen. The question travels while the write is under way. The same query checks the catalog, and shows whether the log must be flushed. It makes the LSN optional. |

The open report is also the sign of life that the standby feed, `status` and the metric go by. A lock in the database was the other way to choose a feed, but a frozen feed keeps one for ever.

## Rules for values

- **A value only fills in an id.** With plain substitution, a nurse called `*` becomes `user:*` and lets everybody in, and one called `night#member` becomes a userset. Such a row is reported by its key.
- **Values are read as PostgreSQL prints them**, through the simple query protocol. We first meant to cast each column to `text`. On PostgreSQL 15 the cast gives `true`, `a` and `10.0.0.1/32` for a boolean, a `char(3)` and an `inet`, where the printed forms are `t`, `a` with two spaces, and `10.0.0.1`. Replication sends the printed form, so a copy by casts would write tuples that no later deletion matches.
- **`row_security` is off**, so a policy that hides rows is an error, and not a table whose rows have all gone.
- **TLS is required and verified beyond loopback.** libpq's default falls back to plain text and verifies nothing, and whoever can change a row on the way can grant access.
- **An expiry must be a `timestamptz`.** A `timestamp` would be off by the zone's hours.

## What we tried on PostgreSQL 15, for the feed

These are single trials, with the plugin `test_decoding`.

| trial | result | so the feed must |
| --- | --- | --- |
| `UPDATE` and `DELETE` with the default replica identity | Only the key arrives, and not the old nurse or ward. | keep each row's tuple by its key, or demand `REPLICA IDENTITY FULL`. It needs a count of the rows behind each tuple anyway. |
| An update that leaves a large value alone | The new row has a placeholder for it, even with the full identity. | take that value from the old row. |
| `ALTER TABLE … TYPE int USING ward + 1` | Every row changed, and the stream had an empty transaction. | notice a rewritten table some other way, and compare again. |
| A publication of a table with no key | The application's own `DELETE` then fails. | refuse such a table before it makes its publication. |
| `pg_current_wal_lsn()` after a commit with `synchronous_commit = off` | It was before the commit's end. `pg_current_wal_insert_lsn()` was at it. | teach the second function, or a wait would return early. |

By reading, `tokio-postgres` 0.7 has no replication mode. `pgwire-replication` 0.5 has, but it holds a confirmation back until its `status_interval` has passed, which a synchronous standby would add to commits. So `wire.rs` frames that one connection itself, on `postgres-protocol`'s messages and SCRAM and on the same TLS connector.

## A provider's rename

A rename moves a user's tuples to her new name. The feed would then delete the old name's tuple when her row goes, and the moved one would stay. We found this by reading, after the fault test had passed. So a rename leaves a source's tuples alone, and suspends a user who would shed a block that way. A tombstone had the opposite fault: nobody else may delete it, so the comparison lists those too.

## Explaining a check with links

Our first attempt only passed the links through, and panicked: a proof spells each name by its id in the index, and a name that only a link mentions has none. The prover now spells through the check's overlay.

## Timings

These are single runs of [commits.py](../sdks/conformance/commits.py), with 3 nodes, 2 servers and PostgreSQL 15 with `fsync` on one machine. **The binary was a debug build, and the load average was 75 to 125 on 32 cores.** So they show that it works at this rate, and settle no target.

| run | result | target |
| --- | --- | --- |
| `commit 300`, in turn: median and p99 | A plain write took 8.5 and 18.5 ms, and a commit alone 3.8 and 11.7 ms. With `remote_apply` it took 13.7 and 28.5 ms, and with a wait for its LSN 15.6 and 27.3 ms. | Under 3 ms more than a plain write: missed, at 5.2 and 7.1 ms. Of that, 3.8 ms is PostgreSQL's own commit. |
| `stream 5000`, for 20 s | 5,006 transactions a second. A wait meanwhile took 25 ms at the median, and 122 ms at most. The store agreed afterwards. | Met. |
| `copy 1000000` | The first copy took 15.4 s and 342 MiB, and an import 5.5 s. A start with nothing to change took 10.5 s. | As quick as an import: missed. 10 million rows were not tried. |

Reading the table took 4.3 s of the copy, and writing 10.8 s. The two do not overlap, and the feed sends requests of only 1,500 changes. Larger ones are the first thing to try.

## What is left

- A start without a full read, for a feed that has only lost its connection.
- Partitioned tables, whose partitions come and go with no word in the stream.
- A new slot cannot be made while a commit waits for the feed, so a failover needs an operator if transactions opt in. Release 17 can keep slots through a failover, which we have not tried.
- CI runs release 15. The tests in `confirmations.rs` have passed once on 14 and on 18. Sources are not in the oracle or the fuzzer.
