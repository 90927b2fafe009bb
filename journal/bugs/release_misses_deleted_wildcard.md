# An offboarding of `user:*` hid the deletion of a wildcard from the release

State: mended.

**How it showed.** An independent tester of restores found it in the release that judges by effect. `revoke_all user:*`, which takes nothing, and the deletion of `user:* reader doc:1` were left out. A plain `release` passed, and everybody read the chart.

**Cause.** The restore drops a removal that its holder's offboarding implies. An offboarding spares wildcards, so it implied nothing here.

**Fix.** The deletion of a wildcard has no holder, and is always noted.

**Test.** `by_effect_an_offboarding_does_not_stand_for_the_deletion_of_a_wildcard`, in `crates/cli/tests/cluster/undoing/releasing.rs`. Without the fix the release passed.
