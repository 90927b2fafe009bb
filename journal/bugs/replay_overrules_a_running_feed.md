# A request that is repeated after a restore overrules a running feed

State: **open**.

**How it showed.** An independent tester of the clients and connectors gave the feed the root token, so that it claimed its source and compared the tables while a restored cluster was held. The runbook's `apply later.jsonl` then wrote an old tuple of that source, whose row had been deleted meanwhile. After the release the table was empty, a wait succeeded with no bad row, and the nurse was allowed until the feed's next start. A feed with only its scopes cannot start before the release, and is not affected.

**Cause**, by reading. While the cluster is held, `objection_of_sources` in `crates/ledger/src/sources.rs` lets root change a source's tuples. Neither that nor the release ends the feed's claim, and the feed believes its own copy of the store.

**Likely fix.** A write that overrules a source voids its claim, so that the feed compares again before it confirms anything.

**Test.** `known_issue_a_request_that_is_repeated_after_a_restore_overrules_a_running_feed`.
