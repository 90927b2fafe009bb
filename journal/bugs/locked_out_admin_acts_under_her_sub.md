# An administrator who was appointed under her `sub` could end her own suspension, and hide from her deactivation

State: mended.

**How it showed.** The user `maria` had the `externalId` `00u17`, and was appointed under that. After `suspend maria` she resumed herself. She could also join `maria` to `scim/deactivated` and keep her rights. She then showed as inactive, so a provider that sends only what differs would never have deactivated her.

**Cause.** Only the provider's own deactivation reached the name in the `externalId`.

**Fix.** Wherever rights are judged, an administrator is locked out while the user whose `externalId` is her name is locked out, in whichever way.

**Test.** `an_administrator_under_an_external_id_shares_every_lock_out_of_her_user` in `crates/state/src/trust_tests.rs`, and the cluster test `all_tokens_of_an_administrator_follow_her_activation_and_end_with_her_deletion`.

**Cost.** Judging a request takes a look-up in the directory, which was not measured. No format has changed.

**Review.** By reading, each place that judges rights now asks the directory. Nothing was found. A name that is neither of the two [was mended later](unrelated_sub_escapes_deactivation.md).
