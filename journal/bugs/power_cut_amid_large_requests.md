# After a power cut amid very large requests, servers refuse for over 5 s

State: open.

**How it showed.** In [a check from outside](../runs/promise-checks.md), with 5 nodes on 8 cores, the power failed while requests of 250,000 tuples were being sent. All 4 servers then refused for up to 5.9 s, where promise 18 allows 5 s. No answer was stale.

**Cause.** It is only partly traced. A node led after about 3 s, and the servers answered nearly 3 s after that. Their checkpoints could lack [one such request](one_request_holds_the_log.md).

**Fix.** None was tried.

**Test.** No test shows this yet.
