# A token under a new signing key got a 401 for up to 5 s

State: mended.

**How it showed.** An independent tester of clients rotated the provider's key just after a node had fetched the keys. A sound token got a 401, which no client retries. So did any token under a new key while the provider was down.

**Cause.** A node fetches at most every 5 s, and judged by the keys that it had.

**Fix.** Only a fetch that began after the token came can show that its key is false. Otherwise the answer is a 503. A key that the node has seen withdrawn, and a token of another issuer, get a 401 at once. Waiting for the next fetch would have let strangers hold a node's places for 5 s each.

**Test.** The node's `a_key_is_called_false_only_by_a_fetch_that_began_after_its_token_came`.

**Cost.** A forged token with an unknown key id can get a 503 before it gets its 401.
