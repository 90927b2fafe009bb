# One seed of the oracle fails a search of the trail after a skip

State: open.

**How it showed.** Seed 1125000231, which is not among those of the tests. Its checks and tuples are right.

**Cause.** It is not traced, and [may be the oracle's own](../suspected-losses.md).

**Fix.** None was tried.

**Test.** None but that seed.
