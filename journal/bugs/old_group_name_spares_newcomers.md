# Rows that have a renamed group's old name may not block its new members

State: open.

**How it shows.** [The fix of renames](rename_lifts_block_on_rows.md) listed it as a cost. A row blocks `group:agency#member`, the provider renames the agency, and somebody joins it. She can read the row.

**Cause.** Only those who were members at the rename got tombstones under the old name.

**Fix, in part.** The renamed group itself now keeps a tombstone of being in the old name, which blocks all its members and grants them nothing. Later renames move that along.

**What remains.** A model in which no group can be a member of a group does not read that tombstone. Each join would have to write one for every name that the group has had, with nothing to say when the rows have caught up. Admit `group#member` in the bound relation, or update the rows.

**Test.** `a_row_that_blocks_a_groups_old_name_blocks_its_new_members` and `known_issue_an_old_name_blocks_no_new_member_if_groups_cannot_nest`, in the state.

**Cost.** A block on the old name's next holder reaches the renamed group too, until an administrator deletes the tombstone.
