# A leader whose snapshot had gone bad served it for ever

State: mended.

**How it showed.** With one bit flipped in the leader's snapshot, a follower that needed it fetched it in a loop, and did not come back.

**Cause.** Only the receiver verified the file, and the leader was never told.

**Fix.** A node verifies its snapshot before it serves it. If that fails, it logs an error and takes a new one from its state in memory.

**Test.** `a_leader_whose_snapshot_has_gone_bad_takes_a_new_one_for_a_node_that_needs_it`, in `inforce-log`.

That test once failed a full run. It flipped its bit by writing the whole file anew, and the leader opened the file while it was empty. It now flips the bit in place, and a second reader found that it still fails without the fix, and passes 360 runs of 360 with it.
The failure also showed that a running leader stopped with an error if its snapshot was too short to open. That is [mended too](truncated_snapshot_stops_leader.md).

**Cost.** The sender reads its snapshot once more before each transfer.

**Review.** By reading only, a second reader found nothing.
