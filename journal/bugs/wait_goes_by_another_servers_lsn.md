# A wait for a commit goes by another server's LSN

State: mended.

**How it showed.** A deletion committed, and a failover lost it. Once the new primary's log had passed that LSN, the wait succeeded. The store agreed with the surviving rows, so the access stayed.
Likewise, a feed stays connected to a primary that has been replaced but still runs, and answers a wait for a commit on its successor.

**Cause.** An LSN names no server and no timeline, and a wait brought nothing else.

**Fix.** The LSN may be followed by the start of its server, as in `16/B374D848@1767225600.123456`, and the manual teaches that form. The feed's answer names the server that it follows, and the node replies with a 409 unless they are the same.

| way to name the server | verdict |
| --- | --- |
| The timeline, held against the history of the feed's | It would still confirm a commit that has survived a failover. But two standbys that are promoted can take the same number, and a disk that is put back keeps its number. Not built. |
| **`pg_postmaster_start_time()`** | Chosen. The feed already tells servers apart by it, and it needs no right. |

**Test.** `a_wait_fails_for_a_commit_that_a_failover_has_lost` and `a_wait_fails_while_the_feed_follows_a_replaced_primary`. In both, a second database stands for the promoted one.

**Cost.** After any restart or failover, an earlier LSN is refused even if its commit has survived. The application must look at its rows, and wait for a new one.

**The rest, in 0.5.** Release 0.4 still took a bare LSN, or none, and an independent tester of the known bugs had both succeed for a lost commit. So did an LSN that was asked of a new connection after the failover.
The nodes now refuse a wait that names no server, and the application [names it inside its transaction](../a-wait-is-a-verdict.md). Both tests try every form. Programs that gave no server must change.
