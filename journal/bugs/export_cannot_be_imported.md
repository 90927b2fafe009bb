# A store cannot be copied if one person's blocks have different conditions

State: open.

**How it showed.** An independent tester of clients blocked a provider's user from one chart twice, as `user:Ana` and as `user:ANA`, with different contexts. The export succeeded. The import stopped with a conflict, and left half a store, which gave nobody access.

**Cause.** The new cluster does not know that the spellings are one person, so a copy repeats each block for each spelling. But a user, a relation and an object have one tuple, with one condition.

**No fix yet.** Keeping either block alone would let her in where the source denies her. A block without a condition would deny too much, and the model may not admit one. An exact copy needs a change that tells the new cluster who is a person. Until there is one, merge the blocks into one, or restore a backup.

**Test.** `known_issue_no_copy_holds_a_persons_blocks_that_have_different_conditions`, in the cluster tests `other_spellings::`.
