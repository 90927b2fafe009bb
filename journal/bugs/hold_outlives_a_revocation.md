# A hold outlived a revocation that a restarted node had joined with the next grant

State: mended.

**How it showed.** An independent tester revoked a grant and gave it again while its server was cut off for half a second, and restarted the one node that the server could reach. The receipt said that the session would be told within 2 s. It never was.

**Cause.** A node kept entries apart only while it knew of a cache with holds. One that has just started knows of none, so its replay joined the two entries into a delta that changed nothing. A node that could not hear the cache's relay did the same.

**Fix.** A node keeps entries apart while any agent is [on record](../missing-servers.md), which the log itself says. No hold is taken before its cache has that entry. For agents of release 0.3, a node also does so while it is unsure (L5).
Revoking every hold that a joined delta touches was the other choice. It would end sessions for nothing whenever a busy node restarts.

**Test.** The node's `a_node_that_has_just_started_keeps_entries_apart` and `entries_are_kept_apart_while_an_agent_is_on_record`.

**Cost.** A start replays its entries one by one, also in a fleet without holds.
