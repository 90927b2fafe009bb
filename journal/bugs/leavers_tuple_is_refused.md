# A block on a new spelling of a deactivated user was refused

State: mended.

**How it showed.** An independent tester of clients deactivated `eva@h`, and then blocked `user:Eva@h`. That was a 409, so the block was missing when she returned. One tuple under such a spelling also ended a whole migration from OpenFGA.

**Cause.** The 409 dates from when a deactivation reached only the spellings that were known. It took every tuple for a grant.

**Fix.** From the third edition on, a tuple is taken if its name is [a person's](../people.md), since her lock-out reaches all her spellings. A name that is still compared byte for byte keeps the 409. So do plain grants and memberships, whose sender can use the spelling that the error names.

**Tests.** The state's `a_leaver_gets_nothing_under_a_new_spelling` and `a_tuple_under_a_leavers_new_spelling_fares_like_one_under_her_own`.

**Cost.** None. Older entries replay as before.
