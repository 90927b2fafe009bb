# A release let a dismissed administrator or a renamed leaver back in

State: mended.

**How it showed.** An independent tester overlooked the runbook's step that repeats dismissals, and the dismissed administrator's token worked after the release. In another run there was no archive, and the restore had lost a rename. The repeated revocation named the new name and removed nothing. After the release the provider sent the rename again, which moved the grant from the old name.

**Cause.** The release looked only at the lock-outs of the hold itself. What the restore knew was only printed.

**Fix.** [The restore notes in the audit trail](../an-undo-is-a-skip.md#how-the-release-knows-what-was-left-out) each lock-out, dismissal, loss of rights and revoked credential that it leaves out, also without `--left-out`. `release` is refused until they are repeated, and while a removal of the hold has removed nothing in a cluster with a provider. `--accept-doubts` overrides that.

**Test.** The cluster's `no_release_passes_until_left_out_dismissals_and_lockouts_are_repeated` and `no_release_passes_a_revocation_that_a_lost_rename_has_misdirected`.

**Cost.** `--until` always reads the archive to its end. To drop a mistaken lock-out with `--until` takes the flag. So does repeating the revocation of a grant that the restore has lost too, if there is a provider.
