# Deactivating whoever had issued the provider's token ended all later deactivations

State: mended.

**How it showed.** An operator issued the provider's token, and later left. The provider deactivated her, and its next deactivation was refused. [An alert said so](provider_is_stopped_in_silence.md), but leavers kept their access until somebody issued another token.

**Cause.** A token works only while its issuers are operators and not locked out, since they have seen it.

**Fix.** Only the root token issues a token to a holder of `provision`, and nobody gets that right while they hold a token from somebody else. So no provider's token depends on a person.
No rule that lets an operator issue it can be right: she and the provider then send the same bytes, so either both are obeyed or neither is. Obeying only deactivations would let a dismissed operator lock out the whole hospital.

A second way to stop the provider is closed too. Anybody with `change` could suspend it before her own deactivation. Suspending a provider, or joining it to a group, now needs `operate`. A holder of `provision` who is one of the directory's users can be suspended as before.

**Test.** `a_provider_has_no_token_that_stops_with_a_person` and `only_an_operator_locks_a_provider_out`, in `crates/state/src/trust_tests/departures.rs`.

**Cost.** Each renewal of the provider's token needs the root token, and so does any token of a person who has `provision`. A write by somebody without `operate` looks up the subject of each `suspend` and `join` among the administrators.

**Review.** The case `provider_is_stopped_in_silence` begins by having an operator issue the token, so as written it can no longer set its scene. A second reader looked for a rule that keeps that scene and obeys the next deactivation, and found none that is sound. The request is the same whether the provider or the departed operator sends it, so she would keep the power to lock people out, and a budget for such requests would only let her use it up.
The case was run again with root issuing the token only if the operator is refused, and with no warning accepted in place of the lock-out. That is stricter than the original. It fails on `8ff21fac`, and passes now. The review also found [another way to stop the provider](provider_is_trapped_in_a_group.md), which is mended.
