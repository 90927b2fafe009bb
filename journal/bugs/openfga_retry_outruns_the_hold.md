# A retry through OpenFGA's API returned while the session that it had revoked was open

State: mended. No release had it.

**How it showed.** An independent tester of the core repeated a deletion under its `Idempotency-Key` at another node. It got its 200 0.85 s before the session closed.

**Cause.** A write waits for the holds of its own position. Only the route with receipts went on to wait for those of the first attempt.

**Fix.** Every route's repeated write waits for them. A resent SCIM request has no key, so it is still a second write, which waits for no hold that the first took away.

**Test.** `a_retry_through_openfgas_api_waits_for_the_session_that_its_first_attempt_took_away`.
