# A client stayed at a silent node if the other nodes took over 150 ms to answer a probe

State: mended.

**How it showed.** On starved cores, Java's run of `test_500_writes_leave_a_silent_node_together_after_a_few_probes` [failed now and then](java_leaves_node_before_writing.md). A trace showed up to 6 rounds of probes in a row, of about 0.5 s each, that found nothing. Any node that answers probes in 300 ms gives the same result every time: the write moves only at its attempt's timeout of 3 s.

**Cause.** A node is silent only if another answers a probe, and that probe was given up after 150 ms too. Java also spent rounds whose verdict could not count, since no write had left the client.

**Fix.** In Java and Python, the other nodes' probes stay open for about 1.4 s, and the suspect's until after one has answered. Java does not probe while no verdict could count. In the same scene, every one of 35 runs then needed a single round.
Node, Go and Rust are unchanged, and leave such a node by their timeouts, as the documents say.

**Test.** `test_a_node_that_is_slow_to_answer_probes_still_shows_that_another_is_silent`, in `sdks/conformance/test_hosts.py`.

**Cost.** A client now also leaves a busy node that is 150 to 330 ms slower than another slow one, and sends its writes twice, under their keys.

**Review.** By reading, a verdict only moves a write, and an attempt that may have arrived stays in doubt. Each round of probes is bounded, and cancels what it has opened. This test and that of 500 writes passed in Java and Python, 3 times each, at a load of about 150. Nothing was found.
