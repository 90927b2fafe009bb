# A rename sheds a block that the feed has yet to bring

State: **open**.

**How it showed.** An independent tester of the clients and connectors committed a block on `ana` while the feed was down, and then had the provider rename her. Her stored access moved to the new name, and nobody was suspended. The feed returned, and wrote the block under the old name. The block's wait succeeded with no bad row, and she still read the ward. With the feed running, the rename suspends her.

**Cause**, by reading. `keep_sourced_block` in `crates/scim/src/access.rs` sees only the tuples that have arrived. For supplied relations, `transfer` suspends whenever rows *may* block.

**Likely fix.** Let `rows_may_block` count the relations that a source owns, as for [a block behind a source's tuple](rename_lifts_block_behind_sourced_link.md). Every renamed user would then be suspended wherever a source can block users. A narrower rule would have the rename wait for the feed, and be refused while that is down.

**Test.** `known_issue_a_rename_sheds_a_block_that_the_feed_has_yet_to_bring`.
