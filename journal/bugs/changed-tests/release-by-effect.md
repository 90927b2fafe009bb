# The release that judges by effect

No cluster test was loosened. The unit tests of the node's `lifted.rs` fed invented audit entries to a review that had no state. The review now compares with a state, so they have moved to `replay/tests/holds.rs`, where each runs its requests on the real state machine.

| test | change |
| --- | --- |
| `a_lockout_is_carried_from_any_spelling_of_any_name_that_its_subject_has_had` | The same cases. It has taken in those of `a_lockout_must_follow_a_rename_that_is_repeated_after_it`. |
| `a_name_that_is_used_again_means_each_holder_unless_the_provider_says_which` | The provider's real deactivation reaches her later name by itself, which the invented entry did not. So where the old test expected a demand for `berg`, this expects none, and that `berg` is locked out. |
| `a_lockout_counts_beside_other_changes_unless_its_own_request_ends_it` | The same two cases. The second had root send both requests as its own, and now has the file repeat one. |
| `a_deactivation_is_undone_under_any_spelling`, `a_tuple_undoes_an_offboarding_under_either_spelling`, `a_file_may_end_its_own_lockouts_and_the_provider_its_own`, `a_long_hold_takes_few_searches_and_needs_nothing_from_before_its_restore` | The same cases. |
| `a_providers_request_in_a_left_out_file_is_repeated_only_after_all_before_it` | One more edit must be refused: an added request. |
| the unit tests of `left_out.rs` | They pass a sealer, where they passed none. The assertions are the same. |

Nobody else has checked these changes yet.
