# A token that was bound to a key, or signed with a key for encryption, signed an administrator in

State: mended.

**How it showed.** Somebody who compared the nodes with the standards sent a token with `cnf`, and no proof of its key. It worked as a bearer token, so a copy was as good as the original. A published key whose `key_ops` was only `encrypt` verified tokens too.

**Cause.** Each restriction was looked for in one place. Nothing read `cnf`, and a key was left out only for `use: enc`.

**Fix.** A token with any `cnf` is refused. Checking DPoP proofs or client certificates would let such tokens in, but no client of ours sends either. A key is left out unless each of `use`, `key_ops` and `alg` is absent or allows signatures.

We do not hold a token to the key's own `alg` otherwise. The provider's signing key has made the signature either way, and providers spell one algorithm in two ways, such as `EdDSA` and `Ed25519`.

**Found with it.** These refused sound tokens, or hid why:

| what happened | now |
| --- | --- |
| The request for the keys had no `User-Agent`, which common web firewalls refuse. | It has one. |
| A redirect was read as the document, and logged as "EOF while parsing". | Up to 5 are followed, never from https to http. Any other is logged with its target. |
| A key whose base64 was padded was left out. | The padding is cut off. |
| A signed token with a wrong claim got the same reply as a forged one. The manual's example failed so with Entra, which sends no `email_verified`. | The 401 names the claim, but only once the signature has passed. It is in the reply and not the log, which any user of the provider could otherwise fill. |

**Test.** In the cluster's `oidc`: `a_token_that_is_bound_to_a_key_is_no_bearer_token`, `a_key_that_is_for_something_else_verifies_no_token`, and one for each row.

**Cost.** A provider that binds all its tokens must issue plain ones for inforce's audience.
