# Deactivating whoever had issued the provider's token ended all later deactivations, and nothing said so

State: mended.

**How it showed.** The operator who had issued the provider's token left. Every later deactivation got a 403, leavers were allowed, and neither `status` nor the metrics changed. Suspending the provider did the same.

**Cause.** The warnings about tokens looked only at expiry.

**Fix.** `status` lists each holder of `provision` who is locked out, who has a token whose issuer is locked out or no operator, who lost a token by its issuer's dismissal, or whose last token was revoked. Each counts in `inforce_tokens_expired`, which has a critical alert. The token itself must stop: its issuer has seen it, and could otherwise deactivate everybody after leaving.

**Test.** The cluster test `status_warns_of_a_provider_that_is_locked_out_and_no_operator_issues_its_token`, and `a_provider_whose_last_token_is_revoked_shows_as_stopped_until_it_has_another` in `crates/rights`.

**Cost.** Snapshots have a new format, and the status has `stopped_providers`. A person with `provision` who is locked out raises the alert until she is dismissed.

**Review.** What is mended is the silence: the deactivations still stop until somebody issues another token. Letting the token go on deactivating would let a dismissed operator lock out the whole hospital, and a provider that reads a user first would stop anyway. Letting only root issue such tokens, as the documents advise, would remove this one cause; that was not done, so operators can still issue them. Revoking a provider's last token raised no alert, and now does.

**Second review.** By reading, the new alert ends with another token or a dismissal. That the deactivations stopped [was mended later](provider_stops_with_its_issuer.md).
