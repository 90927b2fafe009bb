# 60 watches of one large entry took a node past 3,000 MB

State: mended.

**How it showed.** One auditor opened 60 watches from just before an import of 250,000 grants.

**Cause.** Every watcher built its page at once, on a thread of its own, and was charged 6 MiB whatever the page's size.

**Fix.** Pages are built 2 at a time, in a queue of their own in which callers take turns. A large page is charged in full until all of it has been sent.

**Test.** The cluster test `audit::watchers_pay_for_the_large_pages_that_they_have_not_read`. The test that attacks every route, in the cluster's `budgets.rs`, tries a watch and its large page too.

**Cost.** Watchers that reconnect together wait their turn, and can get a 429.

**Review.** By reading, a second reader found no page that is held unpaid outside the queue. The queue had no test, and now has `audit::only_two_pages_of_watches_are_built_at_once_and_no_search_waits_for_them`.
