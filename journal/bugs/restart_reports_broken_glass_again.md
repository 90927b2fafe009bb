# A node that restarted logged `the glass was broken` again for each access that it replayed

State: mended earlier.

**How it showed.** The glass was broken once, and after a restart the node's log said so twice. The alerts were not affected.

**Cause.** The line was written whenever such an entry was applied.

**Fix.** A node writes it only once it has caught up with the log, and grants leases.

**Test.** The cluster test `a_node_that_restarts_does_not_log_an_old_access_again`.
It fails if a node writes the line while it replays.

**Review.** By reading, a node that is replaying grants no leases, and so logs nothing. Nothing was found.
