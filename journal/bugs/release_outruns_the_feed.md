# A release does not wait for the feed to repeat its lost revocations

State: **open**.

**How it showed.** An independent tester of the clients and connectors deleted a shift, saw its wait succeed, and restored the cluster from an older backup. The feed had only its scopes, and got a 503 while the cluster was held. The release passed with no doubt. The nurse was then allowed until the feed had backed off, for up to 5 s, and had read its tables. A feed that is down leaves her in for as long as that lasts.

The runbook tells root to repeat lost revocations, so this is arguably the operator's to do. But it never mentions a source's, which the database still has.

**Cause**, by reading. `pin_for_feed` in `crates/node/src/http/sources.rs` admits only root while the cluster is held. The release raises no doubt for a source that has not been compared since the restore.

**Likely fix.** Let a feed claim and write while the cluster is held, and make each source that has not been compared in the new history a doubt of the release. That needs [the voiding of an overruled claim](replay_overrules_a_running_feed.md).

**Test.** `known_issue_a_release_does_not_wait_for_a_feed_to_repeat_its_lost_revocation`, which plays a feed that stays down.
