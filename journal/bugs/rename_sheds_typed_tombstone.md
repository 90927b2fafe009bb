# A rename lifted a block that had followed `user:ana` out of a group

State: mended.

**How it showed.** An independent tester of the fixes found it. `user:ana` kept a tombstone of a blocked group. The provider renamed `ana`, and the new name was allowed.

**Cause.** A rename passed over a typed spelling that held nothing, and did not count tombstones.

**Fix.** From the third edition on, a typed spelling that has a tombstone is the provider's to rename and to deactivate. The oracle's provider follows the same rule.

**Test.** `a_rename_moves_the_tombstone_of_a_typed_spelling`, in the state.
