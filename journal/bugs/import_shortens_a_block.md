# An import deleted a standing block, and any write shortened one in silence

State: mended.

**How it showed.** In independent testing of a1a4c50e, an import of an old system's blocks had one that had run out. It deleted the lasting block of the same person, and exited with 0. A later expiry shortened such a block with the verdict `verified`, by any command.

**Cause.** Writing a grant or a tuple again replaces its expiry, and the import looked only at the kind of change. A receipt compares checks at its own position, where a shortened block still denies.

**Fix.** An import asks for the new safeguard `shortens`, which refuses a write that takes from what it replaces. It then halves the batch until it has found those lines, and leaves them out with a warning.
Only the nodes can judge that, since another write may come in between. A flag on each change would have saved the halving, but the audit trail and every reader of changes would have had to learn it.
Any other write that brings forward the end of a tuple that can deny is now `unverified`, and listed in `now_allowed`.

**Test.** The cluster's `an_import_ends_no_block_sooner_and_any_other_write_that_does_is_unverified`.

**Cost.** A line that is left out costs up to 30 more requests, and the refused ones are in the audit trail. A tester's 5,000 such lines took 20,000 entries and 8 s. An import can no longer shorten an expiry or change a condition: `inforce apply` does that.
