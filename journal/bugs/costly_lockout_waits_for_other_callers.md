# A costly lock-out can wait for one costly lock-out of each other caller

State: open.

**How it shows.** A lock-out is costly if it also renames the user, or offboards somebody who has over 2,000 facts. The leader lets in one such at a time. If 20 other callers each have one waiting that takes a second to apply,
it can wait for all of them, and for a large or costly request between each two. Promise 5 allows 2 s. This was found by reading, and the test shows the order. A suspension and a plain deactivation pass them all.

**Cause.** Only the state at a request's own position tells what it costs, so the leader cannot let the quicker ones go first. Where all are slow, no order meets the promise for all.

**What was tried.** A caller who has had no turn of late [now passes those who have](costly_lockouts_starve_revocations.md). That helps the first costly lock-out under a flood that is under way. It does not help that caller's next one, nor against callers who all begin at once.
Applying the lock-out first, and its costly part in a later entry, was not tried: the request would no longer apply at one position.

**Test.** `known_issue_a_costly_lock_out_waits_for_one_of_each_other_caller`, in the log's `leader/gate.rs`.
