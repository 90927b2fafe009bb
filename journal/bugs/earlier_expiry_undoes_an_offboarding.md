# Deleting the row that ends last undoes an offboarding

State: open.

**How it showed.** We found it while mending [its neighbour](deleted_row_undoes_an_offboarding.md). Two rows with different expiries give one tuple, which `revoke-all` takes. The later row is deleted, and the tuple is back until the earlier one ends. The receipt had named the source, and a suspension outlasts this.

**Cause.** The feed shortens a tuple by writing it, and does not know that the store lacks it.

**Fix.** None yet. The ledger needs a change that only shortens a tuple which it has.

**Test.** `known_issue_an_earlier_expiry_undoes_an_offboarding`.
