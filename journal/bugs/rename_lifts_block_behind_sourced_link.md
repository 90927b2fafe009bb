# A rename lifts a block that is reached through a source's tuple

State: **open**.

**How it showed.** An independent tester of the clients and connectors used the model `reader: nurse but not blocks from patient`. A feed gave `user:mora patient chart:1`, and an administrator wrote `user:sam blocks user:mora`. The provider renamed Mora and got a 200. Sam then read her chart, also after the feed's next start. A rename from `mora` to `Mora` did the same, and suspended nobody, so nothing prompted anybody to mend the rows.

**Cause**, by reading. In `move_tuples` of `crates/scim/src/access.rs`, the source's link stays on the old name, while the stored block on that object moves to the new one. `keeps_blocks` leaves a tombstone on the old object only for supplied relations, and not for a source's. `keep_sourced_block` suspends Mora, who is not the one that is blocked.

**Likely fix.** Let `rows_may_block` count the relations that a source owns, so that the old object keeps its blocks as tombstones. That is a rule of the state machine, and needs the newest edition. It would also mend [the rename that outruns a block](rename_outruns_a_committed_block.md).

**Test.** `known_issue_a_rename_lifts_a_block_behind_a_sources_link`, which plays the feed through the API.
