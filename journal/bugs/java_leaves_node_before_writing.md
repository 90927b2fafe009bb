# The Java client left a node as silent before it had sent it any write

State: mended.

**How it showed.** On a busy machine, `test_500_writes_leave_a_silent_node_together_after_a_few_probes` failed once in Java. All 500 writes were in force, but the silent node had got none of them, so the test had no first write to measure from.

**Cause.** The probes began 100 ms after a write was queued for the node's [4 threads](java_burst_brings_nothing_into_force.md), and they run on other threads. In a new JVM on busy cores, the verdict could come while every write was still in the client, which then gave them up unsent.
The test did not fail in that way again in about 200 runs on busy cores, though the node got as few as 101 of the 500 writes. Holding the 4 threads for a second gives the same result as the failure.

**Fix.** A verdict of silence counts only if a connection had got the whole of a write before the probe began, or if the node's threads were idle at its start and its end. The second case is a node that accepts no connection.

**Test.** `test_java_does_not_judge_a_node_by_writes_that_are_still_in_the_client` in `sdks/conformance/test_hosts.py` holds the threads. The test that failed is unchanged. Side by side on 10 busy cores, its scene passed 73 of 73 times before the fix, and 75 of 75 after it.

**Cost.** A new client may need one more round of probes, about 270 ms, to leave a silent node. While the lookup of a node's name hangs, its threads are not idle, so writes leave it only at the attempt's timeout of 3 s.

**Review.** A second reader found no wrong outcome, since a verdict only moves a write, and `not_applied` rests on no connection having taken the body. Under a steady stream of 300 writes, the client left a node that accepts no connection and one whose TLS handshake hangs, and all came into force.
On starved cores the test's scene still took over its 2.9 s now and then, for two reasons. One was [a bug](slow_witness_hides_a_silent_node.md), which is mended. The other is not in the client: the stand-ins share one thread, which needs about 0.15 s of CPU for the 1,000 connections.
With 7 JVMs and other work on 4 cores, 12 of 35 runs failed, and in each that thread had waited for a core for 1.1 to 4.2 s of the time measured. The rest of that time was never over 2.1 s. The test is unchanged, so it can still fail where its process gets under a tenth of a core.
