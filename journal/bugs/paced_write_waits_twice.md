# A write that the leader paces waits for the servers twice

State: mended, by [the scheduler](../scheduling-writes.md). Small writes have windows of their own, and bulk goes on while a server that has turned slow holds up its first piece.
The test is `no_write_waits_twice_for_a_server_that_has_turned_slow`, in the node's `scheduler/tests.rs`. The rest of this page is from before.

**How it showed.** `inforce-lab verify` with 1,200 servers and seed 43375345 broke `Wait` once in 42,390 timed waits, on a release build of c3176e68. [The run](../runs/fault-test-runs.md#at-full-size-after-the-fixes) broke no other rule.
Just after 300 caches had been killed with leases of 1.5 s, one write took 1.92 s, where the rule allows that lease and 250 ms.

**Cause.** The write had 36 changes with names of 700 bytes, so it was over 32 KiB, and the leader [paces](large_requests_queue_up.md) such a command. A burst of 2,000 changes had come 90 ms earlier, and kept its room in the leader's window until it was in force, which was when the dead caches' leases ended.
The records show the write entering the log within a few milliseconds of that. It then needed 0.5 s to come into force, as did all writes of that moment. That new models waited ahead of it, which need the whole window, is inferred from when they were sent.

So a paced write waits for the servers once outside the log, on behalf of the command before it, and once for itself. Each wait keeps promise 5, which counts from when a majority has applied the change. But their sum can exceed 2 s, and some paced writes are small:
a new model, and the other [requests that are costly themselves](costly_lockout_waits_for_other_callers.md). A suspension, and other requests of up to 32 KiB that are cheap to apply, do not wait in that window.

**Fix.** None was built. The first wait is what keeps large requests from piling up ahead of slow servers, and without it healthy servers refused for 13 s.
A limit on that wait would have to be far below 2 s to keep the sum within 2 s, and would bring those refusals back. To exempt short commands would do the same, since a short rename can move 120,000 grants.
The window could stop waiting for a cache that is dead and not just slow, which would have passed this run. But a node learns that only when the lease ends, and a guess would not help with a slow cache.

**Test.** The expected failure gave way to `no_write_waits_twice_for_a_server_that_has_turned_slow`.

**Review.** A second reader checked this page and the test by reading, and saw no small fix. The test's two waits of 1.33 s follow one another, so a busy machine can only lengthen their sum, and it cannot pass by chance.
It uses a short costly command and a slow cache, where the run had a long command and dead caches. Both kinds of command wait in the same window.
