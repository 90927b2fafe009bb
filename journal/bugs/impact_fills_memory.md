# Lists of short names took many times the memory that their sender was charged

State: mended.

**How it showed.** 370 requests of 1 MB to `/v1/impact`, by one auditor, took a node past 2,000 MB. `/v1/people` had the same hole, with no limit on its list.

**Cause.** A request kept its parsed list while it waited for its turn, and was charged only for the text.

**Fix.** Every route that keeps a parsed body is charged 64 bytes for each value, before the body is parsed. The same attack now reaches 541 MB.

**Test.** The cluster test `a_list_of_short_names_is_paid_for_before_it_is_parsed`. The test that attacks every route, in the cluster's `budgets.rs`, tries each route that reads a body too.

**Review.** By reading, a list of 250,000 names is charged 16 MB, and the bodies of changes are charged no more than before. Nothing was found.
