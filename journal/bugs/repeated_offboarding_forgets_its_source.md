# A repeated offboarding was verified, and the feed let her back in

State: mended.

**How it showed.** An independent tester of clients and connectors sent the same `revoke_all` twice for a nurse with a row in a followed table. The first was `unverified` and named the source. The second was `verified`, and the feed's next start let her in.

**Cause.** The receipt looked for the source's tuples in the store, from which the first request had taken them. Nothing remembered the row.

**Fix.** The ledger notes each tuple that an offboarding takes from a source, until the feed writes or deletes it, or a later feed has compared. Receipts go by those notes too. [The design](../offboarding-beside-a-source.md) has the details.

**Test.** `an_offboarding_names_its_source_until_the_rows_are_gone`, and the two tests of `stage/tests/sources.rs` for staged requests, restarts and subjects with very many tuples.

**Cost.** The notes are in every snapshot from version 14 on. An offboarding from before that version has none, so restart the feeds after the upgrade.
