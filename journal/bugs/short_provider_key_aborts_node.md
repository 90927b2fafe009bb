# A short Ed25519 key at the identity provider let any stranger abort a node

State: mended.

**How it showed.** The provider published a key of under 32 bytes. One unsigned token that named it ended the node.

**Cause.** The library for JSON web tokens takes the key's first 32 bytes without looking at its length.

**Fix.** A node leaves out an Ed25519 key of any other length when it fetches the keys.

**Test.** `an_ed25519_key_that_is_too_short_is_left_out` in `crates/node/src/http/oidc.rs`.

**Review.** By reading, every published key passes the check of its length. Nothing was found.
