# A migration left out a block that OpenFGA obeys

State: mended.

**How it showed.** An independent tester of clients had `blocked: [user, user:* with on_shift]` in OpenFGA 1.8.9, and a block on `user:*` with no condition. OpenFGA took it, and denied. `store migrate` exited with 0, counted 1 write as left out, and the copy allowed.

**Cause.** The migration assumed that no check reads a tuple that no model admits. That release of OpenFGA is less strict than 1.23 about which kind of user a condition goes with.

**Fix.** A tuple that can deny is never left out. The migration fails, names the tuple, and deletes the copy, much as an import stops at such a tuple.

**Test.** `a_block_that_lacks_its_condition_is_not_left_out`, in the cluster tests `migration::`.

**Cost.** Such a tuple must be rewritten or deleted in the source first, even if OpenFGA ignores it.
