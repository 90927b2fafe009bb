# A scoped relay that loads afresh makes its servers reload too

State: open.

**How it showed.** An independent tester of the core found it at `aab1c9f3`. A relay with a scope loads afresh when one of its stores is bound. Its servers then reload too, and cannot answer meanwhile.

**Cause.** The relay no longer has the log that they need. A cache reloads once its site's relays have said so, without asking the nodes.

On real processes it showed for 4 changes of binding out of 4, and each ended the server's held session.

**Fix.** None was built. A cache that was served within the last second could ask its lifeline's node before it reloads, which `Homes::compacted` now leaves out.

**Test.** `known_issue_a_cache_reloads_when_only_its_sites_relays_lack_the_log`, in the protocol's `failures/sites.rs`.
