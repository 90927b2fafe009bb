# An administrator with `change` could prepare the provider's lock-out before its first write

State: mended.

**How it showed.** She joined the name `okta` to a group before it was appointed, or before its first write. Suspending that group later would have stopped all deactivations, her own included.

**Cause.** [The provider was protected](provider_stops_with_its_issuer.md) only once it was known to be outside the directory, and kept the groups that it had by then.

**Fix.** A name that is in a group cannot be made a provider, and one that could act as the provider without a flag is protected from its appointment on.

**Test.** `nobody_prepares_a_providers_lock_out_before_its_first_write`.

**Cost.** Suspending an unidentified administrator whose only right is `provision` needs `operate`.

**Review.** The new refusal could also meet an appointment that takes rights away, which [is mended](taking_rights_away_is_refused.md).
