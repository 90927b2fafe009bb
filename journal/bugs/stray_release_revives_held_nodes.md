# A release that reaches old nodes which are still held makes servers go back to them

State: open.

**How it showed.** It was found by reading, and has not been tried on real processes. A restore is given up while it is still held, and a second is made on other nodes, which a server hears.
The first restore's nodes run again, and the `inforce release` that is meant for the second reaches them. The server then loads the first, and ignores the second, whatever that revokes after its own release. That breaks promise 2, and lasts for as long as the old nodes run.

**Cause.** The release of a held cluster replaces every history that servers report. [The fix for a stray release](stray_release_revives_old_nodes.md) covers only clusters that are not held.
[Ordering histories without dates](misdated_history_lets_old_nodes_return.md) brought this bug. Before that, the first restore's earlier date kept servers from it, if the clocks were right.

**Fixes left to try.** None has been tried.

- A held cluster could demand `--other-nodes-are-stopped` too, whenever servers report a history that it has not replaced. Some right releases would then need the flag.
- A release could name the history that the restore printed, and any other cluster could refuse it.
- Dates could serve as a veto alone: without the flag, a release would replace no history that is dated later than its own.

**Test.** `known_issue_a_release_that_strays_to_held_old_nodes_takes_a_cache_back`, in the protocol's `recoveries.rs`, is expected to fail. It runs the cache's rule, and itself plays the held node's part. A fix in the node needs a test of the node in its place.
