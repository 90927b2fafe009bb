# A repeated transaction that writes nothing passes for confirmed

State: **open**.

**How it showed.** An independent tester of the clients and connectors deleted a shift under `remote_apply` while the feed was down, and the commit hung as it should. PostgreSQL restarted, and the application repeated its transaction. That deleted no row, and its `COMMIT` returned at once with no warning, while the nurse was still allowed.

**Cause**, by reading. The first attempt had committed, and was only waiting for the feed. PostgreSQL does not wait for a transaction that has written nothing, and [the manual](../../docs/sync.md#or-let-the-commit-wait) does not say so.

**Likely fix.** The manual's way to opt in must always write, as `SELECT pg_logical_emit_message(true, 'inforce', '')` does.

**Test.** `known_issue_a_repeated_transaction_that_writes_nothing_passes_for_confirmed`.
