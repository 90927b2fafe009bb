# ListUsers' `user:*` covers a spelling that checks deny

State: open.

**How it showed.** An independent tester of clients blocked `Ana`, who had a second way in. `user:ana` was denied, but the list had `user:*` and no exclusion.

**Cause.** Other spellings are excluded only for a name that is itself denied.

**Fix.** None yet, and no test.
