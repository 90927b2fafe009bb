# The undo of a first binding sheds the blocks of later leavers

State: open.

**How it shows.** An independent tester of the operator's tools found it in release 0.4. The wrong store is bound, and then the right one. `restore --without` undoes the first binding. Everybody who was offboarded, or whom the provider took out of a blocked group, at any later time has lost the block. It needs no race, and 2 memberships are enough. No doubt was printed, and a plain `release` passed.

Now that [a release judges by effect](../a-release-judges-by-effect.md), it lists the tombstone that an offboarding has lost. It still passes if the provider has made the removal, since it leaves the provider's later requests out of its comparison.

**Cause, by reading.** The second replay, `apply_undoing` in [without.rs](../../crates/state/src/undo/without.rs), has only the log's own `Sweep` entries. The second binding had needed none, since it shared the first one's copy. Without the mistake it starts a copy of its own, which stays unfinished for the whole replay. So every later removal [comes during the copy](removal_during_copy_sheds_block.md).
The same should follow from undoing any mistake that had made a later copy shorter, and from a `skip`. Nobody has tried those.

**Likely fix.** A fix for removals during a copy mends this too, but only for entries of the newest edition. For the others, the second replay can finish each copy before it judges the next request. No fix has been tried.

**Test.** `known_issue_the_undo_of_a_first_binding_sheds_the_blocks_of_later_leavers`.
