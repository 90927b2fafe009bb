# A held cluster turned a provider away for good, and a leaver stayed in

State: mended.

**How it showed.** In independent testing of a1a4c50e, a provider read a user before it deactivated her, while a restored cluster was held. It got a 503, which Okta does not retry, and after the release she was allowed.

**Cause.** That one refusal was exempt from the rule that a passing failure is a 429 to a provider.

**Fix.** The exemption is gone. The read itself stays refused, since the restore may have brought back a dismissed holder of `provision`.

**Test.** The cluster's `a_held_cluster_obeys_only_root_besides_lock_outs_and_feeds_no_server`.

**What remains.** A hold can outlast a provider's retries. The runbook has the operator read the provider's log before the release.
