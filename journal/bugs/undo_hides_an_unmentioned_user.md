# After an undo, the provider cannot read a new user whom no fact mentions

State: mended.

**How it showed.** It was left by [the fix for the provider's newer users](undo_renames_a_leaver_back_in.md). A user who was created after the mistake, and has no grant, group or tuple at the release, stays out of the directory. A deactivation or a deletion by id still reaches 100,000 such users. But a provider that reads her first gets a 404, and may send nothing, while a wildcard or a later grant lets her in.

**Cause.** Her creation has no line in the left-out file, so the operator cannot say whether it was the mistake. Taking in all such users would make a flood of false ones impossible to undo.

**Fix.** Her creation now has [a line](../undoing.md), and the directory takes her in when root repeats it.

**Test.** `an_undo_keeps_a_new_user_whom_no_fact_mentions`, in the crate `state`, and the cluster's `a_second_undo_within_a_hold_keeps_its_lockouts_and_the_providers_users`.

**Cost.** `apply` takes one write for each user who was created.
