# Skipping one piece lost a whole offboarding, and nothing named its people

State: mended.

**How it showed.** An independent tester of the operator's tools skipped a piece of a staged offboarding. All 20,000 contractors were back, and the skipped entry held only ids.

**Cause.** The gap in the steps' numbers aborted the stage, although no piece is used after a skip.

**Fix.** A stage that has its whole request passes over the gap.

**Test.** The state's `a_staged_offboarding_outlasts_the_skip_of_one_of_its_pieces`.

**What remains.** [Skipping another entry of a stage](../plans-after-a-skip.md#what-remains) still loses its request.
