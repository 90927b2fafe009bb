# Fetching a long entry of the log many times held up lock-outs

State: mended.

**How it showed.** An administrator with `operate` and `read` asked `/v1/log` for one entry of 30 MB, on 300 connections. Suspensions through that node took 6 to 11 s.

**Cause.** Each batch was copied, hashed and encoded on a thread that serves HTTP, and was charged only afterwards. So even a request that was then refused had cost all that.

**Fix.** Batches are built in a queue of their own, off those threads, where callers take turns. Each is charged before it is copied.

**Test.** The cluster test `a_lock_out_passes_the_many_who_wait_for_a_long_entry`.

**Cost.** A batch is charged twice its size until it is sent, and a request for one is refused if it has had no turn for 10 s.

**Review.** By reading, twice the longest entry fits in a caller's budget, so no entry stops an archiver for good. The test passed 13 runs of 13 on a crowded machine, 6 of them with fixed leases.
