# A node whose disk hung could not be removed, even by force, while an audit segment was missing

State: mended.

**How it showed.** 3 nodes lacked a segment, and the fourth hung whenever it read its copy. `roster remove --force` of the fourth still waited after 60 s, for one node after another "to fetch the audit trail".

**Cause.** This came with the fix of [replacing_nodes_drops_the_trail](replacing_nodes_drops_the_trail.md). A node said that it was fetching during each attempt, which took 20 s, and otherwise only during its rest of 2 s. A majority never rested at once. Also, a rest is 100 times as long as the last look at the disk, so one stall could delay the look after a snapshot for hours.

**Fix.** An attempt at segments that the last one could not get keeps the last finding, until a segment arrives. A snapshot ends a rest.

**Test.** `asking_a_silent_member_again_is_not_fetching` and `a_snapshot_ends_the_rest_after_a_slow_look`, in `inforce-node`.

**Review.** A second reader found nothing, by reading.
