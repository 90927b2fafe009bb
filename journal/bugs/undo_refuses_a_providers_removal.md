# `apply` refused a left-out file in which the provider took somebody out of a blocked group

State: mended.

**How it showed.** An independent tester of the operator's tools followed the runbook's undo. `apply` stopped at a request that had a `leave` and a tombstone for that membership. Deleting the tombstone's line would have lifted a block.

**Cause.** An administrator may write or clear such a tombstone only where there is no membership, in a request with no `join`. The provider's requests are not judged by that rule, and root's repeats are.

**Fix.** The file has a provider's changes to tuples on groups as a request of their own, straight after the rest. No server answers in between, since the cluster is held. Loosening the rule would have touched every administrator's writes.

**Test.** `a_providers_tombstone_comes_after_the_request_that_ends_its_membership`, in the command line's `left_out.rs`.

**Cost.** The trail shows such a request as two.
