# Node's example checked a second guard against the first one's store

State: mended.

**How it showed.** An independent tester of the SDKs put a guard for the site before one for a store. A user whom the store blocks got 200.

**Cause.** The middleware kept the first handle that a request was given, to share its proof.

**Fix.** Each guard takes a handle from its own cache. The examples in Go, Java, C and Python already do.

**Test.** `test_each_guard_of_nodejs_asks_its_own_cache`, in `examples/middleware`.

**Cost.** On a machine that trusts no clock, each guard of a request makes its own proof.
