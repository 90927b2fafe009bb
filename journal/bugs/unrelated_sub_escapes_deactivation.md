# An administrator whose `sub` was neither her `userName` nor her `externalId` escaped her deactivation

State: mended.

**How it showed.** The user `maria` had the `externalId` `00u17`, and was appointed under a third name, as with a provider that gives each application its own `sub`. After her deactivation she could still write.

**Cause.** Nothing that inforce was told linked that name to the user.

**Fix.** An appointment can name its user, or say that it is outside the directory. The user is kept by her SCIM id, so the link follows a rename, and ends with her deletion. Nobody can change what was said of themselves.
An administrator of whom nothing was said, and whose name is not exactly one person's, is unidentified. While there are users, such an appointment is refused.
Refusing alone would miss earlier appointments and changes of `externalId`, so the rule is also judged with every request: an unidentified administrator has no rights once any user has been deactivated or deleted.
Ending her rights with the first user was rejected, since everybody whom the provider had not sent yet would have lost them. The provider's own deactivations [spare its tokens](presumed_provider_outlasts_deactivation.md), or it would stop itself.

**Test.** `crates/state/src/trust_tests/departures.rs`, and the cluster test `an_administrator_has_rights_after_a_deactivation_only_if_she_is_known_to_be_another`.

**Cost.** A program that was appointed before the directory, without `--outside-directory`, stops at the first deactivation. `status` warns of that from the first user on. A user who is sent as inactive counts as a deactivation.
`appoint` and `amend` have the field `directory`, so the log, snapshots, the archive and the audit trail have new formats.

**Review.** On 3 nodes, [a person with `provision` escaped](provisioner_escapes_her_deactivation.md), which is mended. The script that records a release's fixture failed on the new refusal, and is mended too. By reading, the first deactivation can lock out every administrator but root and the provider, so that only they can lock anybody out until root appoints the others again. It gives the provider no new power over operators, whom it could deactivate by name before. The rule reads only ordered, replicated state.
