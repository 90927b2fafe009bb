# A deactivation passed for the repeat of a suspension

State: mended.

**How it showed.** An independent tester of the operator's tools restored to a time at which Ana was on leave, which left out her return and her later suspension. A plain `release` passed. The provider then sent its users again, and she was in.

**Cause.** The release took any lock-out for the one that was owed. But the provider can end a deactivation, and only an administrator a suspension.

**Fix.** [`release` now judges by effect](../a-release-judges-by-effect.md). A suspension stands only as a suspension in the subject's own name, and a deactivation only as a deactivation.

**Test.** `a_release_names_whatever_kept_somebody_out_and_does_no_longer`, and the random test `a_release_passes_only_if_no_check_has_gained_and_always_once_all_is_repeated`.

**Cost.** A `suspend` no longer passes for a deactivation or an offboarding that was left out. `release` prints the line to apply.
