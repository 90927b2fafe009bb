# After an undo, the provider cannot read a new user whom no fact mentions

State: open.

**How it showed.** It was left by [the fix for the provider's newer users](undo_renames_a_leaver_back_in.md). A user who was created after the mistake, and has no grant, group or tuple at the release, stays out of the directory. A deactivation or a deletion by id still reaches 100,000 such users. But a provider that reads her first gets a 404, and may send nothing, while a wildcard or a later grant lets her in.

**Cause.** Her creation has no line in the left-out file, so the operator cannot say whether it was the mistake. Taking in all such users would make a flood of false ones impossible to undo.

**Fix.** None was tried. The runbook's last step has the provider send every user again, which ends it. A read by id could be answered from the record that the lock-outs use.

**Test.** `known_issue_an_undo_hides_a_new_user_whom_no_fact_mentions`, in the crate `state`.
