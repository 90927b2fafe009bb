# One list of SCIM groups took a node past 3,000 MB

State: mended.

**How it showed.** A provider listed 400 groups of 400 members, with a `Host` header of 30 kB.

**Cause.** Each member's `$ref` repeats the host. A page was bounded only by its count, and was charged only after it had been built, at 1 kB or more for each member.

**Fix.** A host that is longer than a name in the DNS is ignored, like a malformed one. Each document is charged to its caller before it is built.

**Test.** `no_reply_repeats_a_host_that_is_longer_than_a_name_can_be`, and the cluster test `a_page_of_groups_is_paid_for_before_it_is_built`. The test that attacks every route, in the cluster's `budgets.rs`, tries each list and search too.

**Cost.** A page with over about 300,000 members always gets a 429, which says to ask with a lower `count` or without the members.

**Review.** By reading, the fix refused every read of a group of a million members, so a provider that reads a group before it patches it could remove nobody. A group that is read by its id is now written as text, member by member, and about 1.5 million fit. `a_group_of_a_million_members_can_be_read_within_a_budget` shows that at a thousandth of the size; the full size was not run. A page that holds such a group still gets a 429. A patch builds no document, and was never refused.
