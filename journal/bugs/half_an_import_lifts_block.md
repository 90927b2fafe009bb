# Half an import of a store lifted a block

State: mended.

**How it showed.** During the import of a store in which `treats` both grants and is subtracted, a blocked nurse was allowed. So was a banned member, under `active: member but not banned` with `member` bound.

**Cause.** The export wrote some tuples, and the binding, before the blocks that overrule them.

**Fix.** A tuple that can both deny and be blocked comes first as a tombstone, which had been mended earlier. The binding now follows the blocks. A tombstone of the bound relation can only follow the binding, so the export is refused if one could overrule a membership.

**Test.** `no_part_of_a_copy_lifts_a_block_on_a_tuple_that_can_also_deny` and `no_part_of_a_copy_lifts_a_block_on_the_bound_relation_itself`, among the ledger's tests.

**Cost.** A store of that last kind can be moved only by a backup, or once those tombstones are deleted. The export of a bound store reads the tuples once more.

**Review.** Nothing was found by reading.
