# The costly requests of several callers can still delay a lock-out

State: open.

**How it showed.** This was found by reading, and has not been measured. Requests that are short but costly to apply, such as the rename of a user with very many grants, can wait in the log ahead of a lock-out. Promise 5 allows it 2 s.

**Cause.** [The quota for such requests](change_admin_stalls_lockouts.md) is for one caller, in one lane of one node. Nothing bounds their sum.

**Fix.** None was tried.

**Test.** No test shows this yet.
