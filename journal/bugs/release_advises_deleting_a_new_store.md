# A release advises deleting a new store that has a deleted one's name

State: open.

**How it showed.** An independent tester of restores deleted a store during a hold, and created another of that name, with no model yet. `release` said that a later change had undone the deletion. Following its advice would delete the new store.

**Cause.** The review looks the deletion's name up in the final state, and a creation has no key that would overrule it.

**Fix.** None yet. The review should go by the id that the deletion's effects name. Until then, do not apply that line, and accept the doubt.

**Test.** `known_issue_a_release_takes_a_new_store_for_the_deleted_one_of_its_name`, in `crates/cli/tests/cluster/undoing/releasing.rs`, is expected to fail.
