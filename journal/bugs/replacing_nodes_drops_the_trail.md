# Replacing every node lost the audit trail

State: mended.

**How it showed.** Three `roster replace` commands succeeded while the new nodes were still fetching audit segments. Once the old nodes were stopped, 7 segments were gone from every node.

**Cause.** The plan of a roster change did not look at the trail, and a node fetches only from members.

**Fix.** Each node gossips whether its copy is whole, is being fetched, or lacks what only a silent member can have. A snapshot voids every earlier look. The node that leaves stays a learner until a majority of the voters is whole. The voters change first, so a dead node is replaced as fast as before. A segment that every member says it lacks blocks nothing, and `--force` gives up only what silent members have.

**Test.** `no_node_leaves_before_a_majority_of_those_that_stay_has_the_audit_trail` and `a_look_from_before_a_snapshot_does_not_make_the_trail_whole`, in `inforce-node`.
The cluster test `a_node_is_not_replaced_by_one_that_still_lacks_a_segment` fails if a node's gossip calls its copy whole too soon.

**Cost.** The second of several replacements waits until a new node has the trail, which can take hours. Gossip has one more field.

**Review.** On real processes, a second reader made [a forced removal wait for ever](forced_removal_never_ends.md), which is mended.
