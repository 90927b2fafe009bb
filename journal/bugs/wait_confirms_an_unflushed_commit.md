# A wait confirmed a commit that a crash had lost before it was flushed

State: mended, but for waits with an LSN on PostgreSQL 14.

**How it showed.** An independent tester of the known bugs deleted a shift with `synchronous_commit = off`, took the LSN and the server's start, and killed one of PostgreSQL's processes. The server recovered without the deletion. Once its log had passed that LSN, the wait succeeded, and the nurse got in.

**Cause.** The wait identified the commit only afterwards, and a server that recovers from the crash of one process keeps its start time.

**Fix.** The application names the server inside its transaction, with a statement that also raises `off` to `local`. A wait with an LSN gets a 409 on a server that has recovered since its start. The feed tells that by `pg_stat_recovery_prefetch`, whose `stats_reset` is when the shared memory was made.

**Test.** `after_a_crash_only_a_server_that_was_named_in_the_transaction_counts`, and `a_wait_knows_of_its_recovery` on release 18.

**Cost.** A transaction that is waited for is flushed, which the wait needed anyway. A program that still gives LSNs has every wait refused from such a crash, or a reset of those statistics, until PostgreSQL restarts.

**What remains.** Release 14 lacks that view, so there a wait with an LSN can still confirm an unflushed commit. No test shows it, since CI has no release 14.
