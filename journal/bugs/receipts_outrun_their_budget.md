# Two receipts took longer than their budget

State: mended.

**How it showed.** CI failed on a slower machine than ours. The fuzzer's receipt of 20,000 repeated deletions took 1.71 s of CPU time, of 1.37 allowed. That of 4,000 deletions with names of 1 kB took 1.18 s, of 1.11. On our machine, under load, they took 85% and 87% of their budgets.

**Cause.** Both were in the search for a removal that missed.

- To list an object's labels, it walked every tuple that awaited a sweep, once for each change. That also used up its steps, so sound repeats were `unverified`.
- A comparison of two names cost 8 steps, however long they were.

**Fix.** The search takes the labels that are stored, with one read each, and pays for a comparison by its bytes.

A wrong guess: that the tests' build was to blame. With the ledger, the index and the model at `opt-level = 2`, the times hardly changed.

**The test changed too.** A thread's CPU time for one receipt varied by a factor of 2 between runs on a busy machine, and others than these two took up to 91% of their budgets there. The budget is the same, but the shortest of up to 5 timings of a receipt now counts, and each of the fuzzer's tests gets 2 cores. That was a rerun until it passes, and was taken back once [the guesses at typos](../proved-verdicts.md) had gone.

**Test.** The ledger's `repeated_removals_are_verified_beside_many_tuples_that_await_a_sweep`. Only the fuzzer's budget covers the long names.

**Cost.** Among names of over 64 bytes, a request compares fewer, so it gives a hint less often. A hint decides no verdict.
