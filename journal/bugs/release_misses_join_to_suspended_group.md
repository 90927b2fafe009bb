# A release passed although a join to a suspended group was left out

State: mended.

**How it showed.** An independent tester of the operator's tools locked Bo out by joining him to the suspended group `leavers`, and restored to a time before that. A plain `release` passed, and Bo read the chart.

**Cause.** The restore knew a lock-out by its form: `suspend`, `revoke_all`, or a join to `scim/deactivated`.

**Fix.** [`release` now judges by effect](../a-release-judges-by-effect.md). A membership is owed if its group is locked out or blocked in the latest state.

**Test.** `a_release_names_whatever_kept_somebody_out_and_does_no_longer`, and the random test `a_release_passes_only_if_no_check_has_gained_and_always_once_all_is_repeated`.
