# Somebody in over 10,000 groups had one group's access before another's block

State: mended.

**How it showed.** While a store was being bound, an account in 40,000 groups was allowed by its first group, though its last was blocked. Unbinding had the same gap.

**Cause.** One entry copies or removes at most 10,000 of a person's memberships.

**Fix.** If memberships can deny, such a person takes two passes. The copy first makes a tombstone of each membership, and then revives them. The removal first makes tombstones, and then removes those. A tombstone blocks and gives nothing, so no state between allows what neither end does. Copying the blocked groups first would not do, since one group can both give and block.

A `join` during the copy revives all the member's groups, and one during the removal makes only a tombstone. A new model waits while a person is half done, since it could make blocks of the groups that are missing.

**Test.** `somebody_who_is_copied_or_removed_in_pieces_has_no_access_without_the_block`, `a_join_between_the_pieces_is_in_force_and_lifts_no_block` and `a_model_waits_while_somebody_is_half_copied`, in the ledger.

**Cost.** Such a person takes twice as many entries. The audit trail shows the tombstones. A binding's cursor, in snapshots, has a new field.

**Review.** By reading, a `leave`, a `revoke_all` or the provider's rename between the two passes lifts no block, and leaves no member with a tombstone once the copy is over.
