# A scoped feed applied a transaction in halves, and a barred nurse read charts in between

State: mended.

**How it showed.** An independent tester of clients and connectors moved 80,000 charts between two wards that both barred Ana, with the scope that the manual advises. For seconds she read them. Moving one ward of 120,000 charts deleted its old link, and made the new one a bad row.

**Cause.** A scope may spend a million steps on judging how deep its links go, and this took more. The refusal named no change, so the feed sent halves, and each half that was taken applied.

**Fix.** A feed's request may take 50 million steps. And a refusal no longer cuts a request just anywhere: [the design](../parts-of-a-transaction.md) has the order.

**Test.** `a_scope_does_not_halve_a_transaction_that_moves_much`, and `tuples_that_grant_and_deny_are_tombstones_while_they_change_in_parts`.

**Cost.** Whoever may feed a source can make the leader search 50 times as long for one request, beside the log.
