# Of two feeds that start together, one can exit

State: open.

**How it showed.** [A check from outside](../runs/promise-check-0.4.md#what-broke) started two feeds for a new source at the same moment. In several runs the second exited with 1, and "cannot run `CREATE PUBLICATION inforce_rota FOR TABLE shifts`", because that already existed. The other feed followed the tables, and no commit was confirmed early.

**Cause.** Both find no publication, and both make it. The loser takes that error as final, where it should stand by.

**Fix.** Since `5438b329` the feed tries again after PostgreSQL's errors 42710 and 23505, which say that the publication exists. No test shows that this mends it, so the bug counts as open. The race needs a source that has no publication, and the packaged unit starts a feed that has exited again after 1 s.

**Test.** None.
