# A worker that had been paused left its neighbour alone for 4 times its own pause

State: mended.

**How it showed.** A worker with no agent of its own was paused for 2 s during a request, and then refused for 8 s.

**Cause.** A neighbour is left alone for 4 times as long as its failure took, which included the worker's pause.

**Fix.** A failure counts for 500 ms at most.

**Test.** `a_worker_that_was_paused_for_an_hour_asks_again_within_3_s`, in `worker/src/neighbours.rs`.

**Cost.** With a timeout of over 500 ms, a dead neighbour can take more than a fifth of a worker's time.

**Review.** By reading, the pause now has a bound whatever the failure took. Nothing was found.
