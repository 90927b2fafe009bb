# A reset of PostgreSQL's statistics passed for a crash

State: mended, except on a server that began with a recovery.

**How it showed.** An independent tester of the feed ran `pg_stat_reset_shared()` and restarted the feed. Every wait with an LSN and the server's start, as release 0.4 taught, then got a 409.

**Cause.** The feed took the date of `pg_stat_recovery_prefetch` as its only sign of a recovery in place, and a reset moves that date too.

**Fix.** The server must also have replayed its log, which `pg_last_wal_replay_lsn()` tells any user.

**Test.** `a_reset_of_the_statistics_does_not_pass_for_a_crash`. The two tests of a real crash are unchanged.

**What is open.** A server that was promoted, or started after a crash, has replayed its log too. There a reset still fails such waits until its next restart. A wait that names only the server is not affected. Comparing the dates of several views would miss a crash that a reset follows. The test is `known_issue_a_reset_of_the_statistics_passes_for_a_crash_after_a_recovery`.
