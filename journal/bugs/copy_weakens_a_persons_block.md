# A copy of a store kept only the weaker of a person's two blocks

State: mended.

**How it showed.** An independent tester of clients found it. `ana` was blocked for good, and `Ana` for a while. Once that had passed, the copy allowed `Ana`, whom the source denied.

**Cause.** A block was repeated for another spelling only if that had no such tuple at all.

**Fix.** It is repeated unless the spelling's own tuple covers it, and comes after that tuple. If two blocks have conditions of which neither covers the other, no one tuple can stand for both, and the import stops.

**Test.** `a_copy_keeps_the_longer_of_a_persons_blocks`, in the state.
