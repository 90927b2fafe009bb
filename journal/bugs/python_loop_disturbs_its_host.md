# Python's event loop hung or disturbed some of the applications that it ran in

State: mended.

**How it showed.** All but the last of these came with [the new client](python_burst_outlasts_its_timeout.md), and did not happen with the old one.

- Under gevent or eventlet, `asyncio.run` failed after the first write, since a loop seemed to be running. A first write from within a running loop never returned. After a fork, a write of the parent's timed out unsent.
- Under gevent, a large write over TLS to a node that read nothing never returned.
- An application that made a client for each write ran out of files.
- A write from a finalizer never returned, if the garbage collector ran that on the client's own thread.
- A write from a finalizer never returned while the interpreter was ending.

By reading, a write whose caller was interrupted during a pause between attempts was also sent once more.

**Cause.** Those libraries made the loop's thread a greenlet. It shared the application's thread, and lived on in a forked child, where it took the parent's wake-ups. gevent's TLS sockets say that they are full by sending 0 bytes, and the client tried again without a pause. A dropped client's connection stayed open for 5 s. A finalizer waited for a thread that could not run.

**Fix.** The loop always has a thread of the system's, and a greenlet polls for its result. That thread uses the system's `poll` and name lookup: in a first version it used gevent's, and the process sometimes aborted or hung as it ended. A send of 0 bytes waits for room. A dropped client closes its idle connections. A write from the loop's own thread goes to a second loop, and one from an ending interpreter fails at once as `unavailable`. A pause ends by looking at the deadline again.
From 20,000 greenlets of gevent, all writes to a stand-in came into force, with 8 s of CPU.

**Test.** In `sdks/conformance/test_python_client.py`: `test_python_keeps_its_loop_off_the_thread_of_an_applications_greenlets`, `test_python_keeps_its_timeout_under_gevent_though_the_node_reads_nothing`, `test_python_closes_the_connection_of_a_client_that_is_dropped`, `test_python_does_not_hang_in_a_finalizer_that_writes` and `test_python_makes_no_further_attempt_for_a_caller_that_was_interrupted`. Each fails without its fix. The fork under greenlets was tried by hand, since its failure is a race.

**Cost.** Under gevent and eventlet, a write can return a quarter later than its reply came. While a finalizer writes from the loop's thread, the process's other writes wait. The conformance suite needs both libraries.

**Review.** This was found and fixed in a review, and a further reader then read the fix.
By reading, `not_applied` is still said only of a write that was never sent and is not in doubt, closing a dropped client touches only idle connections, and no new test depends on a race. Nothing was found.
