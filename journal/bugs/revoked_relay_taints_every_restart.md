# While a revoked relay ran, each restart of an agent discarded its checkpoint

State: mended.

**How it showed.** An independent tester of the operator's tools revoked one relay of two, and left it running. An agent without `crl.pem` [dropped its state](forgery_outlasts_a_relays_revocation.md), and did so again at each of three restarts. It cost only time.

**Cause.** A new process tells its relays that its predecessor has left, before it has read of any revocation. That link made the relay count as a supplier of the state.

**Fix.** A relay does not count if the checkpoint knows it to be revoked and does not list it as a supplier. It is barred before the state is used, so it can supply nothing later either. That alone still left one drop in three restarts. A snapshot may be older than the revocation, so a cache also writes a checkpoint when its new state reaches that entry.

**Test.** `a_revoked_relay_taints_a_checkpoint_unless_that_had_already_disowned_it` and `one_checkpoint_is_due_when_the_state_reaches_a_disowned_relays_revocation` in the crate `cache`.

**Cost.** At most one more checkpoint for each relay that is revoked.
