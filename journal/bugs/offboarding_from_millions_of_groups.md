# A `revoke_all` of a subject in millions of groups holds the log for too long

State: mended.

The search is now [done beside the log](../staging.md), which `an_offboarding_reads_no_more_on_the_log_however_many_groups_its_subject_is_in` tests. The rest of this page is from before that.

**How it showed.** One person joined millions of groups, none of them locked out, and was then offboarded while small writes went on. No request may hold the log for over 1 s, and promise 5 gives a small write 2 s. No answer was wrong.
Each figure is the longest wait of a small write in one run, with 1 node on a busy machine.

| the subject's groups | before, release build | before, debug build | now, debug build |
| --- | --- | --- | --- |
| 1 million | 0.2 s | | |
| 4 million | **1.2 s** | **1.5 s** | |
| 8 million | **2.6 s** | | 0.74 s |

At that rate the log is held for 1 s at about 10 million groups, and for 2 s at about 20 million. Neither was run, nor was a release build. The default ceiling has room for about 60 million.

**How to avoid it.** `suspend` the subject first. A subject that is suspended itself needs no search, and its `revoke_all` took 5 ms with 4 million groups.

**Cause.** A `revoke_all` reads each of its subject's own groups on the log's thread, to find [a lock-out to keep](../../docs/grants.md#offboarding-ends-no-lock-out). [Offboardings wait for one another](costly_lockout_waits_for_other_callers.md) because of the same search.

**Fix, in part.** The search began a walk from every group, which took 2 allocations, 3 reads of the group's record, and a place in a hash set of millions. A group that has no suspension and is in no other now takes 1 read, which is prefetched, and 1 bit.
That is about a quarter of the time. The results are the same: in 304,500 random cases, of which 116,357 used up their steps, the old search and the new one agreed on whom to suspend, and on the steps that were left.

**What else was tried or considered.**

| way | why it does not serve |
| --- | --- |
| Give up after so many groups. | This was built, and [suspended people whom nobody had locked out](offboarding_from_many_groups_suspends.md). Refusing the request instead would refuse a revocation for its size. |
| Answer at once if nothing is suspended. | From the first deactivation or suspension on, something is. |
| Search down from the suspended groups. | No index lists them, and their members are in the reverse index, which lags, so the log would wait for it. A suspended group can have millions of members too. |
| Keep for each subject which of its groups are locked out. | One `suspend` would then have to visit all who are below a group, so the urgent request would become the slow one. |

**Test.** The expected failure gave way to the state's `an_offboarding_reads_no_more_on_the_log_however_many_groups_its_subject_is_in`.
The fuzzer's `an_offboarding_starts_no_walk_from_a_group_with_nothing_above_it` holds the part that is mended. Without it, 50,000 groups took 100,074 allocations.
`a_group_that_had_nothing_above_it_is_judged_by_the_changes_before_the_offboarding` shows that the shorter way misses no lock-out that the request itself makes. It passes without the fix too.

**Review.** By reading, `stores_none` looks at the very record and sets that the walk would read, and a set that holds only ended edges makes it say no, so it can only send a group the long way. A group that the request itself introduces has no record, and is judged by the request's changes.
A second reader switched off each of the 5 conditions in turn. `a_group_that_had_nothing_above_it_…` failed for each of the 3 about the request, and the ledger's other tests failed for the 2 about the state.
