# The costly requests of several callers can still delay a lock-out

State: open.

**How it showed.** This was found by reading, and has not been measured. Requests that are short but costly to apply, such as the rename of a user with very many grants, can wait in the log ahead of a lock-out. Promise 5 allows it 2 s.

**Cause.** [The quota for such requests](change_admin_stalls_lockouts.md) is for one caller, in one lane of one node. Nothing bounds their sum.

**Fix.** None was tried.

**Test.** `known_issue_costly_requests_of_several_callers_add_up`, in the node's `write/admission.rs`, is expected to fail. One lane of one node admits 20 callers' renames at once, each of which may hold the log for 1 s. The test counts them, and does not time the lock-out.
