# Rows that have a renamed group's old name did not block its new members

State: mended.

**How it showed.** [The fix of renames](rename_lifts_block_on_rows.md) listed it as a cost. A row blocks `group:agency#member`, the provider renames the agency, and somebody joins it. She can read the row.

**Cause.** Only those who were members at the rename got tombstones under the old name.

**Fix.** The renamed group itself now keeps a tombstone of being in the old name, which blocks all its members and grants them nothing. Later renames move that along.

A model in which no group can be a member of a group does not read that tombstone. It is written all the same, as the record of the old name, and exports carry it. Each `join`, whoever sends it, then gives its user a tombstone under every such name. That includes the names that its own request records, which a tester of the fix found missing. Deleting the record says that the rows have caught up.

Having checks follow the record would have changed the evaluator, plans, lists and holds. Refusing such a rename would stop the provider, and suspending the group would lock out a whole ward.

**Test.** `a_row_that_blocks_a_groups_old_name_blocks_its_new_members`, `an_old_name_blocks_new_members_even_if_groups_cannot_nest` and the two after it, in the state.

**Cost.** A block on the old name's next holder reaches the renamed group too, until an administrator deletes the tombstone. So that no `join` is unbounded, the newcomer to a group with over 16 old names is suspended instead. A store that still has release 0.1's own copy of the memberships may lack the index that finds the record, and must be bound again.
