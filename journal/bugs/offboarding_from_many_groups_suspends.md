# A `revoke_all` of a name in over 125,000 groups also suspended it

State: mended.

**How it showed.** The check of the promises offboarded a person who was in a million groups, none of them locked out, and then let her join some again.
Every server denied what those groups gave her, in 1,412 checks, and `explain` agreed with them. Nobody had suspended her.

**Cause.** `revoke_all` suspends a subject that it would otherwise free from a locked-out group. The search for such a group charged each of the subject's own groups to its bound,
and stopped after 8 million direct memberships. A search that gives up suspends the subject.

**Fix.** The subject's own groups are read without a bound, as they were before those two limits came. Only the memberships above them are charged.

**Test.** `lockouts::an_offboarding_from_very_many_groups_suspends_only_if_one_is_locked_out`, in the ledger's tests.

**Cost.** The time for which an offboarding holds the log grows with the number of the subject's groups again.

**Review.** A second reader found that the safeguard `lifts_lockout` then read all those groups too, before it refused the request as too large to judge. With 750,000 groups, a request of 63 bytes held the log for 0.6 s in a debug build, and could be repeated.
The safeguard now refuses it first. The fuzzer's `a_safeguard_refuses_an_offboarding_from_very_many_groups_before_it_reads_them_all` failed without that.
By reading, a subject with over 500,000 memberships *above* its own groups is still suspended. That bound is [documented](../../docs/grants.md), errs on the safe side, and shows in the receipt.
