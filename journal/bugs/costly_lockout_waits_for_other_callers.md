# An offboarding from thousands of groups can wait for one of each other caller

State: mended, by [the scheduler](../scheduling-writes.md). Each search now runs beside the log and beside the others, so they share the leader's cores and none holds the log.
The test is `a_costly_lock_out_waits_for_no_other_callers_search`, in the node's `tests/costly.rs`. Large renames still [take turns](one_request_holds_the_log.md). The rest of this page is from before.

It is [mended for the most part](cheap_requests_wait_among_costly_ones.md). A deactivation or a deletion by the identity provider now ends the person's access without waiting among the costly requests, and so does a `revoke_all` of any number of grants and tuples.

**How it shows.** A `revoke_all` is still costly if its subjects have over about 2,000 memberships above them, since it [searches those for a lock-out to keep](../../docs/grants.md#offboarding-ends-no-lock-out). That takes up to about 0.1 s, and the leader lets in one such at a time.
If other callers each have one waiting, it can wait for all of them. Unless its sender has had no turn of late, a large or costly request can come between each two.
With 20 callers who each offboarded people below 99,000 groups, root's own such request took 1.3 s in one run and 0.4 s in another. More callers, or large requests beside them, would take it over the 2 s of promise 5. A suspension passes them all.

Other requests that are costly themselves take turns in the same way: a rename that moves over 500 facts, the emptying of a large group, a scope's move of a large subtree, a guarded `leave` below thousands of groups, and a change to a store's models.
Behind 20 callers' renames of 120,000 grants, the reply to a rename of 10,000 took 18.5 s. Such a rename stands for a large write, to which promise 5 gives no bound. A single `revoke_all`, `leave` or short model is a small write by any reading, so the promise covers it.

**Cause.** Each of these needs the log's one thread for a good part of a second, or for a tenth of it. When enough callers send one at the same moment, their sum exceeds 2 s, and no order meets the promise for all.

**What was tried.** A caller who has had no turn of late [passes those who have](costly_lockouts_starve_revocations.md). Requests that turn out to be cheap no longer wait here at all.
Sending the lock-out ahead works for SCIM, but not for `revoke_all`: the search decides whether it also suspends, and removing first would free the person meanwhile. Cutting the search short [suspended people whom nobody had locked out](offboarding_from_many_groups_suspends.md).

**Test.** The expected failure gave way to `a_costly_lock_out_waits_for_no_other_callers_search`.

**Review.** A second reader read this page against the code, and did not measure again.
