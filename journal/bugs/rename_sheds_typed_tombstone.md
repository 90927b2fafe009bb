# A rename lifts a block that had followed `user:ana` out of a group

State: open.

**How it showed.** An independent tester of the fixes found it. `user:ana` kept a tombstone of a blocked group. The provider renamed `ana`, and the new name was allowed.

**Cause.** A rename passes over a typed spelling that holds nothing, and does not count tombstones.

**No fix yet.** Counting them in `may_claim` and `rename` passes the test. It also deactivates more spellings, which the oracle's provider must first be taught.

**Test.** `known_issue_a_rename_sheds_the_tombstone_of_a_typed_spelling`, in the state.
