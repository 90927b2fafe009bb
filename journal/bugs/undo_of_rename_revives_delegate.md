# The undo of a rename brought back a deleted tuple whose object the user was

State: mended.

**How it showed.** An independent tester of the operator's tools had the provider rename Mora by mistake, deleted `user:sam delegate user:wrong`, and undid the rename. `restore` printed no doubt, `release` passed, and Sam was her delegate again.

**Cause.** The search for later requests that use the mistaken name read only a tuple's user. A rename moves both ends.

**Fix.** Both ends count as names, there and for damage in the archive. Besides, [`release` now judges by effect](../a-release-judges-by-effect.md). It finds the tuple under Mora's restored name, and prints its deletion.

**Test.** `an_undo_owes_nothing_to_its_mistake_but_all_to_a_later_request`, and the random test `no_later_request_misses_somebody_whose_rename_is_undone`.

**Cost.** An undo reads the audit trail of the true replay once more, from the first mistake on.
