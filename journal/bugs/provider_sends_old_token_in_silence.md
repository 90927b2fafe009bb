# A provider that went on sending its old token deactivated nobody, and nothing said so

State: mended.

**How it showed.** An operator issued the provider's next token, did not install it, and revoked the old one. Every deactivation then got a 401, while `status` and the alerts showed nothing. Issuing the next token after the old had expired ended the warnings in the same way.

**Cause.** [The warning](provider_is_stopped_in_silence.md) asked only whether the provider had a token. A node could not tell one that was gone from a stranger's guess.

**Fix.** The nodes keep the hashes of each provider's last 8 tokens that are gone. A node that is sent one lists the provider as stopped for 1 hour, which raises the critical alert. The token proves nothing else. Revoking it once more ends the warning, so a thief cannot keep that on.

**Test.** The cluster test `status_warns_of_a_provider_that_still_sends_a_revoked_token_although_it_has_another`, and `a_providers_expired_token_is_still_known_as_its_once_the_next_is_issued` in `crates/rights`.

**Cost.** Snapshots have a new format. The warning comes only with the provider's first refused request, and only on the node that refused it.

**Review.** By reading, only a token whose secret is right raises the warning, and the log keeps 8 such hashes for each provider. A thief can raise the alert with a revoked token until it is revoked once more. Nothing else was found.
