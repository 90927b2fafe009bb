# On a busy machine, a new JVM brought none of a burst of 1,500 writes into force

State: mended.

**How it showed.** In CI, `test_a_burst_waits_in_the_client_for_a_place_in_its_window` got 0 of 1,500 after 34.6 s. Beside a large build, the same burst gave 0 of 1,500 in 1 run of 10, and took 8 to 28 s in the others, where 3 s is the least possible.
In the run that failed, the stand-in got no write at all for 23 s.

**Cause.** By default the JDK's HTTP client starts a thread for every task, and the JVM does not make threads wait for the first one that links a lambda: each builds a class of its own.
A dump of the failing JVM showed 2,887 of those threads, of which 477 were at one lambda, and over 4,000 lambda classes. So the first attempts timed out before they were sent.
Cancelling them ran more code that had never been linked, on 1,024 threads at once, and the retries started 1,024 more. The common pool was idle, and the retry budget refills with time, so neither was the cause.

**Fix.** Each node's HTTP client has 4 threads, which also begin and cancel its exchanges. Side by side on the same busy machine, the burst then took 3.6 to 4.0 s, against 28 s.
The other SDKs have no such pool: Go, Node and Rust use a fixed number of threads, and Python uses one for each write in its window.

**Test.** The test that failed is unchanged. `test_java_starts_only_a_few_threads_for_a_burst` in `sdks/conformance/test_hosts.py` needs no busy machine: it counts the threads that a burst starts.

**Cost.** A client has one more selector thread for each node.

**Review.** By reading, an attempt is `not_applied` only if no connection has got its body, and none can later. A second connection [could get it too](java_resends_unseen.md), which is mended.
