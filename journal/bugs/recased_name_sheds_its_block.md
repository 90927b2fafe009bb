# A change of case lifted a patient's block

State: mended.

**How it showed.** Independent testing of a1a4c50e found it. The provider changed `ana.ruiz` to `Ana.Ruiz`, and the name that the applications went on checking could read a chart that was open to everybody but her.

**Cause.** The rename moved the block to the new spelling, and a check compared bytes.

**Fix.** [One rule](../people.md) now makes whatever denies a provider's user reach all her spellings. The block still moves, and counts for the other spellings as a tombstone does.

**Test.** `a_change_of_case_lifts_no_block` and `a_block_reaches_every_spelling_and_a_tuple_grants_to_only_its_own`, in the state. The oracle asks each check in capitals too.
