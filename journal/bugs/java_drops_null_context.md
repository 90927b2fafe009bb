# The Java SDK dropped a null from a context without a word

State: mended.

**How it showed.** A tuple whose `network` was null, which a node refuses, was written without it. A check that brought its own `network` was then allowed from off site.

**Cause.** Gson leaves nulls out by default.

**Fix.** The SDK sends nulls, in writes and in checks, so the node or the cache judges them as it does for the other SDKs.

**Test.** `test_java_does_not_drop_a_null_from_a_context` in `sdks/conformance/test_hosts.py`.

**Review.** By reading, the SDK makes JSON in two places, for writes and for checks, and both keep nulls. Nothing was found.
