# A worker that had been paused refused a check on a healthy server

State: mended.

**How it showed.** `verify --clock none` counted a refusal now and then. Independent testing of a1a4c50e then paused a worker for 1.1 s at its reading of the clock, and 10 of 10 checks were refused as `no_majority`, while the server never lost its lease.

**Cause.** A check that waited for its round trip compared the clock with a deadline that it had read before the pause. It then found its grace period spent, and returned that refusal without looking again.
Three more places ended a call on what they had seen before a pause: the agent's loops for checks and plans, a neighbour's refusal, and a neighbour's timeout, which was also held against that neighbour for 2 s.

**Fix.** A check reads the clock before the deadline. A call is refused only by an attempt that began after its time ran out, at the own cache and at the neighbours. A request to a neighbour that fails after twice its timeout can only have been slept through, and is sent once more.
The SDKs' own loops already made their last attempt after the deadline.

**Test.** The unit tests of `began.rs` and `refused.rs`, and `freezes.rs` in the worker's tests. No test forces a pause into the agent's loops.

**Cost.** In an outage, a check with a grace period reads the cache twice before it refuses.
