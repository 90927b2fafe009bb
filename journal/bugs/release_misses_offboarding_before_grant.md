# One later grant hid an offboarding from the release

State: mended.

**How it showed.** An independent tester of the operator's tools offboarded Ana, gave her only her payslips, and restored to a time before both. A plain `release` passed, and she had her chart again.

**Cause.** The restore kept an offboarding as one lock, which any later grant or join cancelled.

**Fix.** [`release` now judges by effect](../a-release-judges-by-effect.md). Each fact that the offboarding removed is looked up in the latest state. Never cancelling the offboarding, as the tester proposed, would have refused the release after a faithful repeat of both requests, or else have asked root to take the payslips away.

**Test.** `a_release_names_whatever_kept_somebody_out_and_does_no_longer`, and the random test `a_release_passes_only_if_no_check_has_gained_and_always_once_all_is_repeated`.
