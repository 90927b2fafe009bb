# A `join` that locks somebody out, or lifts her block, can be `verified` wrongly

State: open.

**How it showed.** An independent tester of the fixes joined a person to a suspended group while her session was stuck. The receipt was `verified`, in 2 runs of 2. In one probe, so was joining a group that is banned from a blocked team, which let her in.

**Cause.** By reading, `Pin::loser` has no case for a join, or for a tuple that can both grant and deny. The second case is not traced.

**Fix.** None was tried.

**Test.** None yet.
