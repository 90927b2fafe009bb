# A revocation succeeded while a frozen server had not heard, if another of its name had

State: mended.

**How it showed.** An independent tester of certificates gave two servers one name, as the chart's pods have, and froze one. `cert revoke-relay` exited with 0.

**Cause.** The command struck a name off its list once any cache of that name had the revocation.

**Fix.** A name has heard only if every cache that the status lists under it has. The latest status that lists the name decides.

We first thought of remembering the most caches that any status had listed under a name. But a revoked relay's caches reload under new incarnations just then, and would have been counted twice.

**Test.** `a_name_that_two_servers_share_has_heard_only_once_both_have`.

**Cost.** A private cache that was killed stays listed for a while, and the command then exits with 3 until it is gone.

**What remains.** Nobody can know how many copies of a certificate there are. A server that no relay lists any more is hidden by another of its name.
