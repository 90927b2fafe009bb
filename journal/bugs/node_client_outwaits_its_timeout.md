# The Node client hung past its timeout when a reply stalled half-way

State: mended earlier.

**How it showed.** With a garbage collection during the stall, a write with a timeout of 5 s hung for 302 s.

**Cause.** On Node 20, `fetch` with `redirect: "error"` loses its abort signal to the collector.

**Fix.** The client now uses `node:http`, and destroys the request at the timeout.

**Test.** `test_no_write_outlasts_the_timeout_that_its_caller_gave` in `sdks/conformance/test_retries.py`, in its case `trickling`.
It fails if the timeout spares a reply that has begun.

**Review.** A second reader ran the first case again, and the write ended in time. By reading, an ordinary timer, which no collection can remove, runs until the whole reply has been read, and never past the caller's deadline. Nothing was found.
