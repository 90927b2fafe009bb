# A suspended firm's offboarding was verified, and the feed let its members back in

State: mended.

**How it showed.** An independent tester of clients and connectors gave a firm a ward by a row, and made Pat its member by a tuple. `suspend` and `revoke-all` of the firm were `verified`. The feed's next start let Pat in. A suspended doctor's delegate got in likewise.

**Cause.** The receipt trusted any lock-out to outlast the feed. But a lock-out follows no tuple, so it does not deny a check that only passes through its subject.

**Fix.** A lock-out verifies the offboarding only if no tuple of the rows is a userset's, or one that checks follow as a link. The receipt also names every such source, where it named one.

**Test.** `a_lock_out_does_not_verify_an_offboarding_that_others_get_access_through`.

**Cost.** It goes by the model, and not by who is there today. So the offboarding of a doctor who has no delegate, or of a group whose members are all the directory's, is `unverified` too, until the rows are deleted.
