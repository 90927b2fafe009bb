# A receipt missed what a block did to a person's other spellings

State: mended.

**How it showed.** An independent tester of clients had the provider's `Ana` blocked, while the application had given `ana` her access. Moving the chart out of the ward that blocked her, or her out of a blocked team, was `verified`, and she got in. A block on her group was `verified` while `ana` stayed in as the owner.

**Cause.** The search asked only about the spelling that a tuple or a membership had.

**Fix.** Whomever a link, a block on a userset or a tuple that can deny bears on, the search asks about each of her spellings that facts mention. A block on one spelling is no longer said to have been meant for another, which it reaches too.

**Test.** The ledger's `a_block_or_its_end_is_judged_for_every_spelling_of_its_user`.

**Cost.** Such a change is unchecked if she has over 8 other spellings.

**Review.** A second tester of clients got `verified` for a deletion that let in only a spelling that no fact mentions. It had what `user:*` gives, while her stored spelling had another way in all along. So where a stored spelling was allowed before, the search now asks about an unmentioned one too.
The tests are the ledger's `letting_in_only_a_spelling_that_no_fact_mentions_is_unverified`, and the oracle's `is_gained_in_capitals`. [A proof](../proved-verdicts.md) has since replaced that search.
