# A plan dropped the block of a hidden group, unless its relation was supplied

State: mended.

**How it showed.** An independent tester of the clients kept `barred` in a column, in a store that is bound to a prefix, and did not run `store supply`. Ana was in a hidden group that one row barred. That row's check was `hidden_group`, but her list had it.

**Cause.** The planner took a column of a relation that is not supplied for a mirror of the stored tuples. But a column counts in place of them, and may have any group.

**Fix.** A plan fails wherever it would leave a hidden group out of a list that keeps rows out.

**Test.** `a_filter_names_a_hidden_group_only_if_the_store_does_and_fails_where_a_block_could_be_lost` in the ledger's tests, which had demanded the shorter list.

**Cost.** In such a store, a member of a hidden group gets no plan with a column of blocked groups. If the column only mirrors stored tuples, plan without it.
