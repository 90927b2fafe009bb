# A burst of writes from C ran out of files

State: mended.

**How it showed.** With a limit of 64 files, 200 threads called `inforce_write` at once, and 12 writes came into force. A burst of 20,000 would need about 80,000 files. From only 1,000 threads all 20,000 came into force, but that took 31 s, and about 1,500 reached the log twice.

**Cause.** Each call had a client and a runtime of its own, so calls shared no window, no connection and no probe. By reading, a call that could not start its runtime also said `not_applied`, though an earlier call may have sent the same id.

**Fix.** Calls that overlap and have the same settings share one client. It has no thread, and ends with the last of them. A forked child starts afresh. A call that cannot start a runtime says `unknown`.
On 3 real nodes, at a load of 120, all of 20,000 revocations from 20,000 threads came into force in 13 s.

**Test.** `test_c99_calls_share_a_client_among_threads_but_not_with_a_fork`, in `sdks/conformance/test_hosts.py`. Beside it are `test_c99_doubts_a_write_that_it_cannot_start_since_its_id_may_have_been_sent` and `test_c99_calls_that_overlap_each_send_their_own_token`.

**Cost.** An urgent lock-out queues behind a burst that has the same settings. Another `timeout_ms` gives it a client of its own.

**Review.** A second reader found that overlapping calls each send their own token, and added the last two tests, each of which fails without its rule. By reading, a forked child touches nothing of its parent's client, and every thread that drives the runtime has `SIGPIPE` blocked. Nothing was found.
