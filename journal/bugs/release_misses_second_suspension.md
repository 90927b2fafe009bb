# The repeat of an earlier suspension passed for that of a later one

State: mended.

**How it showed.** An independent tester of the operator's tools left out a suspension, a `resume` and a second suspension. `apply` stopped after the `resume`, a plain `release` passed, and Ana was in.

**Cause.** Any lock-out that the hold had ever taken counted as the one that was owed.

**Fix.** [`release` now judges by effect](../a-release-judges-by-effect.md). That was written before this find, and needed no change for it.

**Test.** `a_suspension_is_owed_although_an_earlier_one_has_been_repeated`.
