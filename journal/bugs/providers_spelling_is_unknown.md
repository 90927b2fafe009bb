# Plans, lists and copies missed the provider's own spelling of a blocked user

State: mended.

**How it showed.** An independent tester of clients found it three ways. The provider sent `Ana`, no fact mentioned that spelling, and `ana` was blocked. A check denied both. But a copy of the store allowed `Ana`, and ListUsers counted her among `user:*`. A plan for `ana` selected a row whose column blocked `Ana`.

**Cause.** A check folds the name that it is given. These three must list spellings, and a person's record had only those of subjects.

**Fix.** The record keeps the spelling under which the provider first sent the name. All three add that and the folded one.

**Test.** `a_filter_excludes_the_rows_that_block_a_spelling_which_no_fact_mentions` and `a_list_excludes_the_providers_spelling_and_the_folded_one` in the ledger, and `a_copy_denies_the_spellings_that_its_source_denies` in the state.

**Cost.** One edge on every server for each 2 bytes of a name that has a capital. No finite list has every spelling, so [the others needed another fix](plan_misses_a_spelling.md).
