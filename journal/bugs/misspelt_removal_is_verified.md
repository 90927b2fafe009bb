# A misspelt removal or block can be verified

State: mended.

**How it showed.** `revoke cy read chart` was `verified` while `Cy` held that grant and `cy` another. So were `revoke anna read chart` when `ana` read it through a group, a removal with typos in both names, a block on `user:anna`, and one on an object in the wrong case.

**Cause.** A receipt compared a name in use only with its lower case, and a lock-out with nothing. It compared an unknown name only with the direct neighbours of the other name.

**Fix.** A removal that removed nothing, or a lock-out, has missed if it would still take something under another letter case, or under a name that is one slip away. The slips of an unknown name are spelt out and looked up, about 60 for each letter.

| option | why not |
| --- | --- |
| Call every unknown name a miss | A name ceases to exist with its last fact, so a repeated removal would raise an alarm, as would a block on somebody who holds nothing yet. |
| Remember the names that have ceased to exist | It is more replicated state, it forgets in the end, and it does nothing for the block. |
| Walk further from the other name | A ward's staff are thousands of names, and it finds nothing if both names are wrong. |

**What no design can decide.** `ward/5` for `ward/4` is a removal that may well be a repeat.

**Test.** `a_change_misses_by_its_case_although_both_cases_are_in_use` and `a_slip_is_noticed_however_far_the_name_that_was_meant`, in the ledger.

**Cost.** If `Eve` and `eve` really are two people, locking out one is `unverified`. So is a block on a newcomer `anna`, while `ana` holds something and is not blocked there.
