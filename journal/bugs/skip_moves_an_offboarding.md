# A skip moved an offboarding ahead of a grant that it had removed

State: mended. No release had it.

**How it showed.** An independent tester of the fixes to skips had an offboarding run out of fuel, and succeed later: once by a retry, and once by its stage. A grant came in between. After the skip of an unrelated entry, that grant was back.

**Cause.** [Our own fix](../plans-after-a-skip.md) took an attempt for decided unless one with more fuel, or a new stage, followed. So it lifted the fuel of the one that had run out.

**Fix.** An attempt keeps its fuel if any later entry works on the same request.

**Test.** The state's `an_offboarding_does_not_move_to_an_attempt_that_ran_out_of_fuel`.
