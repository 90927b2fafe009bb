# A large transaction ended blocks before it ended the shifts that they blocked

State: mended.

**How it showed.** An independent tester of clients and connectors ended 54,000 shifts and their bars in one transaction, with `ends = now()`. The bars went first, so barred nurses were allowed, and stayed so when the feed was killed.

**Cause.** The feed took every write for an addition. An earlier expiry is sent as a write.

**Fix.** One function, `Effect::of`, says what a change can do, from what the ledger says of its relation and from whether its tuple shrinks.

**Test.** `a_large_transaction_ends_a_shift_before_it_ends_a_block`.
