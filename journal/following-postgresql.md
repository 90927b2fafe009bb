# Following PostgreSQL

**Decision.** `inforce sync` begins as a comparison of a store with its tables, which writes nothing. Writing waits until a source's cursor can commit with its changes.

**Status: stands.** The feed itself is not built.

## The problem

In a hospital most access changes in a rota or an admissions table, so the promise starts too late. A hand-written feed, tried as a new user would write it, brought back a deleted shift through a late worker, and undid a verified `revoke-all` at its next run.

## What to build first

| option | verdict |
| --- | --- |
| A feed that writes tuples, with the slot as its only cursor | A frozen feed that wakes would write old changes again. That is the hand-written feed's bug. |
| The cursor as a grant, guarded by a precondition | It needs no new state. But the feed would need the right to change grants, every export would carry the cursor, and the form would have to be kept for ever. |
| Copy the tables once, and exit | It undoes an offboarding at each run. |
| **Compare, and write nothing** | Chosen. It is safe, and it finds the drift of a hand-written feed. The feed needs the same comparison for its first copy, and after every gap in the stream. |

Only the last was built.

## Rules that the comparison fixes for the feed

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

By reading, `tokio-postgres` 0.7 has no replication mode. `pgwire-replication` 0.5 has, with TLS and SCRAM, but it holds a confirmation back until its `status_interval` has passed. A synchronous standby built on it would add that interval to commits.

## What is left

The cursor and the ownership of relations in the replicated state; the stream; the wait for a commit's LSN; metrics and `status`. The comparison keeps all tuples in one ordered map, and has not been timed on a large table.
