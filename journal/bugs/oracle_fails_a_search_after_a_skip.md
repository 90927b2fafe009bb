# One seed of the oracle failed a search of the trail after a skip

State: no bug.

**How it showed.** A developer ran seed 1125000231. A search by subject missed the step that unbound a store. Its checks and tuples were right.

**Cause.** The oracle was wrong. It had skipped a sweep, at position 217, so each later sweep did the work of the one before it. The unbinding stayed at 250, and was in force there. The sweep of its unused copies of memberships moved from 251 to 252, which the oracle counts towards the next step. No document says at which position a sweep comes.

**Fix.** After the skip of a sweep, the oracle counts a later sweep's record towards its first step, provided that it has the very same effects. Every other record must stay where it was.

**Test.** The seed is now among `histories_that_once_disagreed_agree`.
