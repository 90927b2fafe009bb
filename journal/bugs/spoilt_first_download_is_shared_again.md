# A new agent went back to other servers after one had spoilt its first download

State: mended.

**How it showed.** `after_a_spoilt_attempt_an_agent_asks_only_the_node` failed every time. The agent logged no failure, and waited for another slow source before it turned to the node.

**Cause.** Since [the fix for misdated histories](misdated_history_lets_old_nodes_return.md), a download that fails after it has heard of a history begins again, so that the history is kept. A new agent hears of one in its first attempt. The second download had forgotten that the first was spoilt.

**Fix.** Only the first download is shared, and its failure is logged.

**Test.** The same test, in `crates/cli/tests/cluster/sharing.rs`.

**Review.** By reading, a download begins again only after an attempt that had reached a node, and such an attempt had always ended the sharing. So no agent shares less than it did before. The tests of sharing pass with fixed leases too.
