# An administrator could use up another's idempotency key, and so swallow her own lock-out

State: mended.

**How it showed.** An administrator with the scope of one ward guessed the key under which she would be locked out, and used it first. In `key_of_another_is_used_up` she sent the very revocation and granted herself again. In `key_swallows_lockout` she sent a grant with the fingerprint of her suspension. The real request then got a 200 and `verified`, and applied nothing.

**Cause.** All administrators shared one set of keys, for writes and for changes of rights. The fingerprint was XXH3, for which a search of 5 s finds a second input.

**Fix.** A key is the hash of its sender's name and the `id`. The fingerprint is 64 bits of BLAKE3.

**Test.** `nobody_uses_up_the_key_of_anothers_write`, `nobody_uses_up_the_key_of_anothers_act` and `a_chosen_name_makes_no_request_pass_for_another`, in `crates/state/src/trust_tests.rs`.

**Cost.** Promise 7 now speaks of the same administrator: a retry under another's name applies again. The keys in a snapshot have other values. BLAKE3 is slower than XXH3, and runs on the log's thread; that was not measured.

**Review.** By reading, the sender's name is in both kinds of key with its length, and comes from the credential. Nothing was found.
