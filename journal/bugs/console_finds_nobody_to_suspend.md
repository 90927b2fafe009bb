# The console found nobody to suspend among a provider's users

State: mended.

**How it showed.** An independent tester of the clients uploaded the exact names of two users who had access, one under another case and one by a wildcard. The page said "Nobody to suspend", and offered no button.

**Cause.** `/v1/impact` knew a name only if some fact had those very bytes.

**Fix.** It follows a name to the person's other spellings, and counts a provider's user whom no fact mentions.

**Test.** The console's `a provider's users can be suspended, although no fact has their names`.
