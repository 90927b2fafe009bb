# An administrator who was spelt in another case outlasted her user

State: mended.

**How it showed.** Independent testing of a1a4c50e found it. `LENA.BERG`, appointed as outside the directory, could still grant after `Lena.Berg` was deactivated.

**Cause.** Administrators were matched to users byte for byte, and a deactivation reached only the spellings that facts mentioned.

**Fix.** [One rule](../people.md) now makes whatever denies a provider's user reach all her spellings. An administrator is also [tied](deleted_admin_comes_back.md) to the user who has her name in any case. No provider may be appointed under a spelling of a user's name, since that user's lock-out would stop it.

**Test.** `an_administrator_in_another_case_is_locked_out_with_her_user`, in the state.
