# A copy of a Go handle was freed while it was still in use

State: mended.

**How it showed.** A program that kept a `Cache` by value died of `SIGSEGV` after a garbage collection, or could answer from another handle's memory.

**Cause.** The clean-up was tied to the outer struct, which a copy does not keep alive. `Fake` had the same flaw.

**Fix.** Both hold a pointer to an inner struct, and the clean-up is tied to that.

**Test.** `test_golang_keeps_a_handle_and_a_fake_open_for_their_copies` in `sdks/conformance/test_hosts.py`.

**Review.** By reading, each call into the library keeps the inner struct alive until it has returned. Nothing was found.
