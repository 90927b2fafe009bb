# Sound sign-in tokens in rare forms were refused as forged

State: mended.

**How it showed.** Independent testing of a1a4c50e signed in with an `exp` that had a fraction, with a `kid` that two keys shared, with no `kid` at a provider of one key, and with ES512. Each was called wrong, expired or revoked.

**Cause.** The expiry was read as an integer, and keys were kept in a map by their id. The library does not verify ES512.

**Fix.** The first three get in. A token whose header names no algorithm that a node verifies is told which ones it does.

**Test.** The cluster's `a_sound_token_in_a_rare_form_gets_in_or_is_told_why_not`.
