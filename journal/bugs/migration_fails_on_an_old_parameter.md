# A migration failed on a tuple whose parameter a newer model had renamed

State: mended.

**How it showed.** An independent tester of clients ran `store migrate` at `aab1c9f3` on such a store, and the copy was refused.

**Cause.** Each tuple was written under the newest model that admits its condition's name, whether or not its context fits that model.

**Fix.** It is written under the newest model that its context fits. If none does, the cluster still refuses it: to leave it out could lift a block.

**Test.** `a_tuple_whose_parameter_was_renamed_is_copied_under_the_model_that_has_it`.
