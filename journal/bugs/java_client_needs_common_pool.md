# The Java client reported applied writes as unknown while the JVM's common pool was busy

State: mended.

**How it showed.** With the pool's threads blocked, 100 of 100 writes were applied and ended as `UNKNOWN`. Writes that were made from the pool threw `RejectedExecutionException`, which has no id and no outcome.

**Cause.** The future of `HttpClient.sendAsync` completes on the common pool, whatever executor the client has. And waiting on a `CompletableFuture` from a thread of that pool asks it for a spare thread.

**Fix.** An attempt takes its reply from the body's subscriber, and its caller waits on a semaphore. Probes use the blocking `send` on threads of their own. Doing that for writes too would have added 1,024 threads to [a burst](java_burst_brings_nothing_into_force.md).
Whether a failed attempt is in doubt now depends on whether a connection took its body, and no longer on the kind of exception.

**Test.** `test_java_writes_while_the_common_pool_is_blocked` and `test_java_writes_from_a_common_pool_that_has_no_thread_to_spare` in `sdks/conformance/test_hosts.py`.

**Cost.** The JDK reports a refused or broken connection only through the pool. While the pool is blocked, the client learns of one from its probes after about 100 ms, or else at the attempt's timeout of 3 s.

**Review.** Nothing was found by reading `Attempt.java`, and the tests with a blocked pool pass.
