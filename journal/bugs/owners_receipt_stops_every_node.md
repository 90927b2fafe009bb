# One revocation by a store's owner stopped every node, and her other receipts were false

State: mended. No release had it.

**How it showed.** An independent tester of the core gave an administrator a store and a scope, but not `read`. Her `revoke` of a grant that did not exist aborted all 3 nodes, and again at each start.
Her misspelt block in another store was `verified`, and her receipts named groups and grants that she could not read. An independent tester of clients learnt from a dry run's verdict who was in a hidden group.

**Cause.** An owner's receipt is worked out on a state that has only her stores. That code assumed that her changes name nothing else.

**Fix.** One rule: such an owner gets a receipt, or a dry run, only if all her changes are to her own stores and name no hidden group. Otherwise she is answered as anybody without `read` is.

**Test.** `an_owner_with_other_rights_gets_no_receipt_beyond_her_stores`.
