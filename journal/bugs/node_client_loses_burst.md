# A burst of single revocations overwhelmed the client that sent it

State: mended.

**How it showed.** In `node_client_loses_burst`, none of 10,000 revocations under one `Promise.all` was applied. In `burst_of_single_revocations`, Go on one core failed about 18,000 of 20,000.
Those two were mended earlier, by the window. But on a busy machine Python still failed 1,888 of 20,000 from 4,000 threads, and [Java could fail all](java_burst_brings_nothing_into_force.md).

**Cause.** There was no bound on the writes in flight, and each had a connection and a probe of its own. Python's window was a `threading.Semaphore`, on which a thread that writes again overtakes those that wait, until their time has run out.

**Fix.** Every client has a window of 1,024 writes, one probe for each node, and [a budget of retries](../retry-budgets.md). Python's window now gives its places in order, as the others do.

**Test.** `test_a_burst_waits_in_the_client_for_a_place_in_its_window` in `sdks/conformance/test_retries.py`, and `test_python_gives_the_places_in_its_window_in_order` in `sdks/conformance/test_hosts.py`.

**Cost.** A write's timeout includes its time in the queue. So a client that is given more at once than it can send in 30 s fails the rest. Python takes about 1.7 ms of CPU for a write, so 20,000 threads at once are too many for it.

**Review.** Python was measured through `write_async`, and [remains open](python_burst_outlasts_its_timeout.md). The other clients' bursts were not run again.
