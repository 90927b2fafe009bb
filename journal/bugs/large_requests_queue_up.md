# Lock-outs and expiries waited behind many large or medium requests, and healthy servers refused

State: mended.

**How it showed.** In `large_requests_queue_up`, with followers that have half the leader's cores, a lock-out waited behind 6 large requests, for 28 s. In `large_requests_starve_servers`, healthy servers refused for 13 s.
In `medium_requests_queue_up`, requests of 450 tuples on 1,500 connections kept a lock-out waiting for 9 s. In `expiry_waits_behind_large_requests` an expiry was 2.8 s late. In `bursts_swamp_slow_links`, servers on links of 1 MB/s refused 104 checks.

**Cause.** Too much was let into the log ahead of what the followers and the caches had applied. The leader's window for long commands was 4 MiB, and it freed a command's room too soon. Commands of up to 32 KiB were bounded only by admission's 625,000 changes for each lane and node.

**Fix.** The window is 512 KiB, and a command keeps its room until it is in force, for up to 8 s. Admission lets in 10,000 changes in short commands of one kind, until those are in force.
That bound is in admission, and not in a second window at the leader, because admission knows a request's purpose. So a lock-out of a few hundred names does not queue behind an import. An expiry does not wait for the one before it, and [one that is overdue refuses](expired_grant_outlives_leader.md).

A lock-out now waits for 1 large request, which [can itself take too long](one_request_holds_the_log.md): up to 3.2 s where each follower has 1 core. Behind the medium requests it waited for 0.6 s. No server refused in any of the 5 cases.

**Test.** Both bounds gave way to [the scheduler](../scheduling-writes.md). Its tests are `a_lock_out_passes_the_largest_request_which_still_gets_most_of_the_log`, `a_queue_of_staged_requests_waits_for_the_lines_of_most_servers` and `a_flood_in_any_lane_puts_little_ahead_of_the_others_and_starves_none`.

**Cost.** An import has only one request of 20,000 changes in the log at a time, so it is slower: 10.7 s instead of 7.0 s for 4 million grants, in a trial of the same window. A request that waits 5 s for admission is refused, and must be sent again.

**Review.** By reading, nothing was found. A quota is taken before the shared backlog, each purpose has its own backlog, and a long command's room always comes back. The 5 cases were not run again.
