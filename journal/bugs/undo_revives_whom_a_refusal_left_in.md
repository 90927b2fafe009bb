# An undo let a leaver back in whose removal had been refused, or spelt otherwise

State: mended.

**How it showed.** An independent tester [compared undone clusters with twins](../runs/undo-and-credentials-0.4.md) that never got the mistake. Three things passed the release with no word:

- An administrator was dismissed by mistake, and later in earnest, which was answered "there is no such administrator". After the undo she had her rights and her token again. The same happened to a `suspend` of somebody whose last grant the mistake had revoked, to a provider's request for a user whom it had deleted by mistake, and to a `strict` deletion.
- The provider renamed Bo to `Bo.Berg` by mistake, and `suspend bo.berg` locked him out. After the undo he was `bo` again, and in.
- `--without` the position of `cert revoke` or `revoke-server` let that server load the state again, although the manual says that a revocation in the archive stands.

**Cause.** A refused request stays refused, and nobody asked why it had been. The search for later uses of a name went by its exact spelling. Revoked certificates were carried only from what `--until` leaves out.

**Fix.** The second replay tries each refused request without applying it, and one that would now apply is a doubt. It does not apply it, since its sender was told that nothing had changed. A staged request cannot be tried, so its refusal is always a doubt. Names are compared as lock-outs compare them. The certificates that the true replay has revoked are carried too.

**Test.** The cluster's `a_release_waits_for_the_requests_that_were_refused_only_for_the_mistakes`, `a_release_waits_for_a_lockout_under_another_spelling_of_an_undone_name` and `an_undo_takes_no_revocation_back`.

**Cost.** A refused grant that would now apply is a doubt too. A request that never reached the log shows nothing, as when a provider reads a user first and finds none. So the runbook has the operator check whoever gets access back.
