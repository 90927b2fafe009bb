# Offboarding a great many tuples held the log for seconds

State: mended earlier.

**How it showed.** In `offboarding_many_holds_the_log`, one request had `revoke_all` for 250,000 people with 12 tuples each, and held the log for 2.5 s. In `offboarding_one_holds_writes`, one name in 3 million tuples held other writes for 3.6 s.

**Cause.** A `revoke_all` removed each tuple and membership of its subject in its own entry.

**Fix.** Such a request removes 2,000 facts at most, and [marks the rest as ended](../large-removals.md). Other writes now wait for 0.4 s and for under 0.1 s.

**Test.** The ledger's `a_name_in_any_number_of_tuples_and_groups_is_offboarded_by_a_few_assignments`.

**Cost.** A sweep reclaims the space later, and checks under a model are slower until then.

**Review.** A second reader saw the test fail without the limit on removals. Both cases passed in [a later run of all the cases](../runs/promise-checks.md).
