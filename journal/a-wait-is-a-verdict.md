# A wait is a verdict

**Decision.** A wait names its server, which the application asks inside its transaction. The feed answers with what it has left out, and the node judges that, and the open sessions, at the time of the wait. Any doubt is an error.

**Status: stands.**

## The problem

Independent testers had a wait succeed in six ways while the nurse still got in: with a bare LSN, with an unflushed commit, beside a bad block, beside a new partition, beside an open session, and for a deletion that the stream lacked. The wait said how far the feed had come, and its callers read that as "she is out".

The options below were weighed by reasoning, and only the chosen ones were built.

## Naming the commit

| option | verdict |
| --- | --- |
| An LSN and the server's start, asked after the commit | Release 0.4 taught it. A pool may ask another server, and a crash loses an unflushed commit without changing the start. |
| The transaction's id, held against `pg_xact_status` | A promoted standby gives a lost id out again. |
| **The server's start, asked inside the transaction, by a statement that raises `synchronous_commit` from `off`** | Chosen. A flushed commit is in that run's log for good, so the end of that log covers it. |

The old form is still taken, since programs use it. It is sound unless the server has recovered in place. We first thought that a user without rights cannot see that: `backend_start` is hidden, and the other statistics are also reset by an ordinary start after a crash. But `pg_stat_recovery_prefetch` is reset when shared memory is made, which is before the postmaster notes its start. [A reset by hand moves that date too](bugs/reset_statistics_fail_every_wait.md), so the server must also have replayed its log. We also thought of refusing only the LSNs within `wal_buffers` of the recovery's end, but nothing keeps that place.

The field is now `server`, and the nodes also read it under its old name. So an SDK of 0.4 can pass the new text.

`inforce source wait` without a server still waits, and exits with 3. That serves an operator who only wants to know that the feed has caught up, and no script takes it for a success.

## Failing, or warning

A 200 with a verdict in it would match receipts. But every program of 0.4 takes any 200 for a success. So a doubt is a 412, whose outcome is `unknown`. A new kind of problem would have read better, but it would have moved `internal` in a format that the nodes exchange.

## Who judges

| doubt | option | verdict |
| --- | --- | --- |
| a bad row | The feed asks which relations deny when it meets the row | A later model can make a block of it. |
| | **The feed names one row of each relation, and the node looks at its models** | Chosen. It costs nothing while there is none. |
| a session | The feed keeps the `holds` of its replies | A feed without the right `read` is not told them, a new feed has none, and they never say that the session has closed since. |
| | **The node looks at the sessions that are closing or left over, up to the feed's last write** | Chosen. It also counts sessions that other writes took. |

How many servers were unheard at a position never changes, so an idle log would keep a wait failing after the server is back. In doubt, the node logs an entry that changes nothing, and goes by that.

## What is left

- Every doubt fails every wait of the source, since a wait does not know its commit's rows. With the transaction's id, the feed could narrow that to the people concerned.
- A commit with `remote_apply` gets no verdict. Withholding its confirmation for a bad row would hide that row from whoever must mend it.
