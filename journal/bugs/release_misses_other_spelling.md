# A release missed that a new user had spread a lock-out to another spelling

State: mended.

**How it showed.** An independent tester of restores found it in the release that judges by effect. `ana` was suspended, and `Ana` had a grant. The provider's creation of `ana`, which makes the suspension deny both, was left out. A plain `release` passed, and `Ana` read the chart. 0.4 does the same.

**Cause.** Becoming a person was the one effect that had no key.

**Fix.** Its bar is `add_people`. It is noted if the latest state locks out or blocks any spelling of the name. It stands if the name is a person's, if root has repeated the creation, or if the held cluster denies no spelling.

**Test.** `by_effect_a_user_whose_creation_spread_a_lockout_to_another_spelling_is_owed`, in `crates/cli/tests/cluster/undoing/releasing.rs`, mends it once with the printed change and once with the file. Without the fix the release passed. No test has a block in the place of the suspension.

**Cost.** A left-out user who was later locked out may take a second change to mend, unless the file is repeated.
