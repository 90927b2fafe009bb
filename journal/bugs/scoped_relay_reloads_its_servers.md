# A scoped relay that loads afresh makes its servers reload too

State: mended.

**How it showed.** An independent tester of the core found it at `aab1c9f3`. A relay with a scope loads afresh when one of its stores is bound. Its servers then reload too, and cannot answer meanwhile.

**Cause.** The relay no longer has the log that they need. A cache reloads once its site's relays have said so, without asking the nodes.

On real processes it showed for 4 changes of binding out of 4, and each ended the server's held session.

**Fix.** A relay that lacks the log because its own scope has changed says `Skipped`, and no longer `Compacted`. A cache that has had a lease within the last second then takes that log from a node to which it keeps a link. It reloads only if it has no such link, or the nodes lack the log too.
After `Compacted` it still asks no node. The relay's window may have overflowed, and each server would then fetch the whole burst over the site's line.

**Test.** The cluster's `a_relay_says_that_it_has_skipped_the_log_from_before_its_own_scope`, and the protocol's `a_cache_takes_from_a_node_the_log_that_only_its_sites_relays_have_skipped`.
On real processes a session outlived 12 of 12 changes to its relays' scope, and 7 of 12 without the fix, where the server may turn to a node first by chance. So that scene is no test, and none keeps a real session through such a reload. The session survives only if the server already has a link to a node, and is current again within a second. A test can force neither on a crowded machine.

**Cost.** A new message on the link from a relay to its caches. Each such server follows a node for a moment.
