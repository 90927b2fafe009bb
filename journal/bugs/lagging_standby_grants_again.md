# A failover to a standby that lagged undid a confirmed revocation in silence

State: mended.

**How it showed.** An independent tester of the known bugs had a deletion confirmed, and promoted a standby that lacked it. The nurse got in again. The only trace was `1 differed`, at the level INFO.

**Cause.** The feed made the store agree with the rows, and could not tell a lost deletion from a new row.

**Fix.** The source keeps [its place in the database's history](../never-going-back.md). On a server that lacks some of it, the feed holds back whatever could let somebody in, until `inforce source accept`. Waits fail meanwhile, `status` warns, and `InforceSourceDiverged` fires.

**Test.** `a_standby_that_lagged_only_takes_access_away_until_it_is_accepted`, `a_disk_that_is_put_back_gives_nothing_however_far_its_log_has_come` and `a_crash_needs_no_operator`.

**Cost.** After such a failover no new row gives access until an operator acts, and commits with `remote_apply` hang.
