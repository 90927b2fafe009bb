# A wait for a commit goes by another server's LSN

State: **open** in part. What remains concerns only a wait that names no server.

**How it showed.** A deletion committed, and a failover lost it. Once the new primary's log had passed that LSN, the wait succeeded. The store agreed with the surviving rows, so the access stayed.
Likewise, a feed stays connected to a primary that has been replaced but still runs, and answers a wait for a commit on its successor.

**Cause.** An LSN names no server and no timeline, and a wait brought nothing else.

**Fix.** The LSN may be followed by the start of its server, as in `16/B374D848@1767225600.123456`, and the manual teaches that form. The feed's answer names the server that it follows, and the node replies with a 409 unless they are the same.
The SDKs pass the text on as it is. Their own comments still show the bare form.

| way to name the server | verdict |
| --- | --- |
| The timeline, held against the history of the feed's | It would still confirm a commit that has survived a failover. But two standbys that are promoted can take the same number, and a disk that is put back keeps its number. Not built. |
| **`pg_postmaster_start_time()`** | Chosen. The feed already tells servers apart by it, and it needs no right. |

**Test.** `a_wait_fails_for_a_commit_that_a_failover_has_lost` and `a_wait_fails_while_the_feed_follows_a_replaced_primary`. In both, a second database stands for the promoted one.

**Cost.** After any restart or failover, an earlier LSN is refused even if its commit has survived. The application must look at its rows, and wait for a new one.

**What remains.** A wait with a bare LSN, or with none, holds nothing to tell servers apart by, and a replaced primary does not know that it is one. We keep both forms, since the first is what PostgreSQL and its tools give, and the second serves callers with no connection.
`known_issue_a_wait_that_names_no_server_succeeds_for_a_lost_commit` and `known_issue_a_wait_that_names_no_server_goes_by_a_replaced_primary` show it. So it is too if the LSN is asked of a new connection, after the failover.
By reading, a server that recovers from the crash of one backend keeps its start time. That loses only commits with `synchronous_commit = off`, whose wait may then succeed.
