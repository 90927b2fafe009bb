# After `amend`, the console could not show the audit trail

State: mended.

**How it showed.** An independent tester of clients ran `inforce amend`. The console's audit page then showed only an error, and exported nothing.

**Cause.** The page had no sentence for that entry, and took it for a change of rights.

**Fix.** It has one now.

**Test.** "the trail shows an amendment of the histories", in the console's `audit.test.js`.
