# A rename that merged two spellings could shorten a grant or a block

State: mended.

**How it showed.** An independent tester of a1a4c50e saw it for grants by reading. Tuples had it too: if `ANA` was blocked for good and `Ana` for a minute, `Bea` was blocked for a minute.

**Cause.** Both spellings move to the same new name, and the last write won. A tuple was compared only with what the new name had before the request.

**Fix.** A rename compares each grant and tuple with what it has already moved, too. The later expiry stays, and two tuples of which neither covers the other are a 409, as they were for the new name's own.

**Test.** `a_rename_that_merges_spellings_keeps_the_longer_grant_and_the_longer_block`, in the state.
