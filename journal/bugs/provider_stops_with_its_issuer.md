# Deactivating whoever issued the provider's token ends all later deactivations

State: open.

**How it showed.** An operator issued the provider's token, and later left. The provider deactivated her, and its next deactivation was refused. [An alert now says so](provider_is_stopped_in_silence.md), but leavers keep their access until somebody issues another token.

**Cause.** A token works only while its issuers are operators and not locked out, since they have seen it.

**Fix.** None was tried. Letting the token go on would let a dismissed operator deactivate everybody. Letting only root issue a provider's token would remove the cause, but root would then be needed for every renewal.

**Test.** `known_issue_a_provider_stops_when_its_tokens_issuer_is_deactivated` is expected to fail.
