# A node that restarted said that it had the whole audit trail

State: mended.

**How it showed.** An independent tester of the operator's tools restarted a new node that was still fetching segments. A waiting `roster replace` then succeeded, with those segments on 1 disk of the remaining 3. Losing that disk lost 9 of 10 segments.

**Cause.** The node first looked for missing segments before it had loaded its state. An empty trail lacks none.

**Fix.** A look counts only if the trail had reached the node's read index (N4), which is past everything from before its start.

**Test.** `a_look_from_before_the_node_has_caught_up_does_not_make_the_trail_whole`, in the crate `node`.

**Cost.** A removal can wait up to 2 s longer for a node that has just started.
