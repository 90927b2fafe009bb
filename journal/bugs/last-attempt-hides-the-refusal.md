# A command said that no node had answered, although one had refused it

State: mended.

**How it showed.** Independent testing of a1a4c50e sent 40 revocations to a rehearsal whose answers took 200 ms. About 15 ended with "no node answered in time", and said that the change may have been made. With one of the rehearsal's nodes down or frozen, the reason was lost too.
The same made `foundings::a_rehearsal_acknowledges_no_administrators_lock_out_and_enrols_no_server` fail now and then. On one core with 30 busy loops, 5 of 400 runs of its command failed so, and none of 400 with the fix.

**Cause.** The Rust client started an attempt however little time was left, and every client reported only its last attempt. So a timeout or a refused connection replaced what a node had said. The SDKs kept 250 ms for an attempt, but not in their first round of the nodes, and not after a pause that overran.

**Fix.** No client starts another attempt unless 250 ms are left, and as long again as the last refusal took. It never holds back more than a quarter of its timeout for that. If the last attempt got no reply, the failure is the last refusal, with a remark that says so. The outcome is still unknown if any attempt may have applied.

**Test.** `refusals.rs` in `crates/api/tests`, and three tests of refusals in `sdks/conformance/test_retries.py`, which run in every language.

**Cost.** A call that keeps being refused gives up that much before its timeout.
