# A block on a group can deny somebody whom the provider took out of it earlier

State: mended for teams. For rows it is [a limit](../../docs/limits.md#an-identity-provider), for the reason below.

**How it showed.** An independent tester of the fixes found it. The nurses were in a team that the model could block. The provider took Ana out of the nurses, and a later block on them denied her. The same happens with any group once a supplied relation can block groups.

**Cause.** [A provider's removal](provider_removal_lifts_block.md) leaves a tombstone wherever the safeguard would refuse a `leave`. That stopped at any tuple that can deny, without following it to a block, and it cannot see rows.

**Fix, in part.** From the third edition on, the search follows a tuple that only passes a block on, and stops at one that denies on its own object. After 10,000 such tuples it assumes a block. The safeguard on an administrator's `leave` uses the same search.

**What remains.** No node can tell whether a row blocked the group before the removal, or only after it: the links of a later check are the same. Without the tombstone the first case gives access, and with it the second only withholds some. `inforce store tombstones` lists the tombstones, which an administrator can delete.

**Test.** `a_removal_from_a_group_in_a_team_leaves_a_tombstone_only_if_the_team_is_blocked` and `a_removal_from_a_group_that_rows_could_block_leaves_a_tombstone`, in the state.
