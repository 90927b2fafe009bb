# The Java client left a node as silent before it had sent it any write

State: mended.

**How it showed.** On a busy machine, `test_500_writes_leave_a_silent_node_together_after_a_few_probes` failed once in Java. All 500 writes were in force, but the silent node had got none of them, so the test had no first write to measure from.

**Cause.** The probes began 100 ms after a write was queued for the node's [4 threads](java_burst_brings_nothing_into_force.md), and they run on other threads. In a new JVM on busy cores, the verdict could come while every write was still in the client, which then gave them up unsent.
The test did not fail in that way again in about 200 runs on busy cores, though the node got as few as 101 of the 500 writes. Holding the 4 threads for a second gives the same result as the failure.

**Fix.** A verdict of silence counts only if a connection had got the whole of a write before the probe began, or if the node's threads were idle at its start and its end. The second case is a node that accepts no connection.

**Test.** `test_java_does_not_judge_a_node_by_writes_that_are_still_in_the_client` in `sdks/conformance/test_hosts.py` holds the threads. The test that failed is unchanged. Side by side on 10 busy cores, its scene passed 73 of 73 times before the fix, and 75 of 75 after it.

**Cost.** A new client may need one more round of probes, about 270 ms, to leave a silent node. While the lookup of a node's name hangs, its threads are not idle, so writes leave it only at the attempt's timeout of 3 s.

**What remains.** With 16 such JVMs and other work on 10 cores, the first write took up to 12 s to arrive, and the move to the next node sometimes took over the test's 2.9 s: in 4 of 62 runs before the fix, and in 3 of 62 after it.
