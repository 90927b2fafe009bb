# A block on a group can deny somebody whom the provider took out of it earlier

State: open.

**How it showed.** An independent tester of the fixes found it. The nurses were in a team that the model could block. The provider took Ana out of the nurses, and a later block on them denied her. The same happens with any group once a supplied relation can block groups.

**Cause.** [A provider's removal](provider_removal_lifts_block.md) leaves a tombstone wherever the safeguard would refuse a `leave`. That stops at any tuple that can deny, without following it to a block, and it cannot see rows.

**No fix yet.** Following the tuples would mend the case of teams. No node can tell for rows. The older bug gave access and this one only withholds it, so that fix stays. `inforce store tombstones` lists the tombstones, which an administrator can delete.

**Test.** `known_issue_a_removal_from_a_group_that_rows_could_block_leaves_a_tombstone`, in the state.
