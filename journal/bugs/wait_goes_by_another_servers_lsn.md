# A wait for a commit goes by another server's LSN

State: **open**.

**How it showed.** A deletion committed, and a failover lost it. Once the new primary's log had passed that LSN, the wait succeeded. The store agreed with the surviving rows, so the access stayed.
Likewise, a feed stays connected to a primary that has been replaced but still runs, and answers a wait for a commit on its successor.

**Cause.** An LSN names no server and no timeline, and a wait brings nothing else.

**Fix.** None. A wait would have to name its server, such as by `pg_postmaster_start_time()`, which changes the call in every SDK. A feed that reconnects now and then would only shorten the second case, and only if its address moves.
A synchronous replica keeps a failover from losing commits, and a replaced primary must be shut down.

**Test.** `known_issue_a_wait_succeeds_for_a_commit_that_a_failover_has_lost` and `known_issue_a_feed_answers_for_a_replaced_primary_that_still_runs`. In both, a second database stands for the promoted one.
