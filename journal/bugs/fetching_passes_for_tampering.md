# `audit verify` failed at a node that had been away

State: mended.

**How it showed.** Independent testing of a1a4c50e saw the command exit with 1 once, at a node that had just become ready after its disk had been full. The text was not kept. A forced order gives the same result: a node that is down while a segment is sealed and the log is compacted.

**Cause.** The node gets a snapshot, which lists segments that only its peers have. It is ready before it has fetched them, and it reported each as a fault. Nothing was lost or altered.

**Fix.** While the node fetches, it answers 503. The command tries again, and exits with 75 if its time runs out. A segment that is altered, or that no peer gives, is still a fault. To delay readiness instead would keep the node from serving for hours.

**Test.** The cluster's `verify_says_to_try_again_while_a_node_that_was_away_fetches_its_segments`.

**Cost.** None.
