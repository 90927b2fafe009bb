# A `revoke_all` of a name in over 125,000 groups also suspended it

State: mended.

**How it showed.** The check of the promises offboarded a person who was in a million groups, none of them locked out, and then let her join some again.
Every server denied what those groups gave her, in 1,412 checks, and `explain` agreed with them. Nobody had suspended her.

**Cause.** `revoke_all` suspends a subject that it would otherwise free from a locked-out group. The search for such a group charged each of the subject's own groups to its bound,
and stopped after 8 million direct memberships. A search that gives up suspends the subject.

**Fix.** The subject's own groups are read without a bound, as they were before those two limits came. Only the memberships above them are charged.

**Test.** `lockouts::an_offboarding_from_very_many_groups_suspends_only_if_one_is_locked_out`, in the ledger's tests.

**Cost.** The time for which an offboarding holds the log grows with the number of the subject's groups again.
