# Suspending a provider's user missed the lower case

State: mended.

**How it showed.** Independent testing of a1a4c50e found it. `suspend Hal.Ito` was verified, and `hal.ito` kept what `user:*` gives.

**Cause.** Only a deactivation was repeated for other spellings, and the receipt never tried one that no fact mentioned.

**Fix.** [One rule](../people.md) now makes whatever denies a provider's user reach all her spellings.

**Test.** `a_suspension_of_any_spelling_or_of_its_group_reaches_them_all`, in the state.
