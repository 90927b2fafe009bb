# A misspelt removal or block can be verified

State: open.

It is mended for letter case, in requests of up to 1,024 changes.

**How it showed.** `revoke cy read chart` was `verified` while `Cy` held that grant and `cy` another. So were `revoke_all eve` beside `Eve`, and a block on `user:P7` that was meant for `user:p7`.
These still are: `revoke anna read chart` when `ana` reads it through a group, a removal with typos in both names or in a digit, and a block on `user:anna`, or on an object in the wrong case.

**Cause.** A receipt compared a name in use only with its lower case, and a lock-out with nothing. It compares an unknown name only with the direct neighbours of the other name.

**Fix, in part.** A removal that removed nothing, or a lock-out, has missed if it would still take something under another letter case.
Calling every unknown name a miss would not do. A name ceases to exist with its last fact, so a repeated removal would raise an alarm, as would a block on somebody who holds nothing yet.

**Test.** `a_change_misses_by_its_case_although_both_cases_are_in_use` holds the fix, and `known_issue_a_misspelt_removal_can_pass_for_a_repeat` shows the rest. Both are in the ledger.

**Cost.** If `Eve` and `eve` really are two people, locking out one is `unverified`.
