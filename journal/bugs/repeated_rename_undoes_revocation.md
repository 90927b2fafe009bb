# A repeated rename undid a revocation of the hold

State: mended.

**How it showed.** An independent tester of the operator's tools revoked Ana's chart in a held cluster, and then applied the unedited file of later changes. Its rename granted the chart to her new name, and `release` passed.

**Cause.** Only the hold's lock-outs were followed through repeated renames. A revocation raised a doubt only if the directory still had its name.

**Fix.** [`release` now judges by effect](../a-release-judges-by-effect.md). Every change of the hold must still stand, under each name that a repeat has given its subjects.

**Test.** `a_revocation_and_a_block_must_follow_a_rename_that_is_repeated_after_them` and `root_may_take_back_its_own_revocation_and_a_file_may_not`.
