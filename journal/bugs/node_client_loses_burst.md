# A burst of single revocations overwhelmed the client that sent it

State: mended.

**How it showed.** In `node_client_loses_burst`, none of 10,000 revocations under one `Promise.all` was applied. In `burst_of_single_revocations`, Go on one core failed about 18,000 of 20,000.
Those two were mended earlier, by the window. But on a busy machine Python still failed 1,888 of 20,000 from 4,000 threads, and [Java could fail all](java_burst_brings_nothing_into_force.md).

**Cause.** There was no bound on the writes in flight, and each had a connection and a probe of its own. Python's window was a `threading.Semaphore`, on which a thread that writes again overtakes those that wait, until their time has run out.

**Fix.** Every client has a window of 1,024 writes, one probe for each node, and [a budget of retries](../retry-budgets.md). Python's window now gives its places in order, as the others do.

**Test.** `test_a_burst_waits_in_the_client_for_a_place_in_its_window` in `sdks/conformance/test_retries.py`, and `test_python_gives_the_places_in_its_window_in_order` in `sdks/conformance/test_python_client.py`.
The first fails if Node's client has no window.

**Cost.** A write's timeout includes its time in the queue. So a client that is given more at once than it can send in 30 s fails the rest.

**Review.** [Python](python_burst_outlasts_its_timeout.md) and [C](c_burst_runs_out_of_files.md) still failed the burst, and are mended. On 3 real nodes at a load of about 100, all 20,000 came into force from Go in 4.7 s, from Rust in 4.9 s, and from Node in 18 s. So did all from Java, whose driver took 121 s to start its 20,000 threads and have each write.
