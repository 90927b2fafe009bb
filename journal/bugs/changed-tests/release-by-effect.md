# The release that judges by effect

No cluster test was loosened. The unit tests of the node's `lifted.rs` fed invented audit entries to a review that had no state. The review now compares with a state, so they have moved to `replay/tests/holds.rs`, where each runs its requests on the real state machine.

| test | change |
| --- | --- |
| `a_lockout_is_carried_from_any_spelling_of_any_name_that_its_subject_has_had` | The same cases. It has taken in those of `a_lockout_must_follow_a_rename_that_is_repeated_after_it`. |
| `a_name_that_is_used_again_means_each_holder_unless_the_provider_says_which` | The provider's real deactivation reaches her later name by itself, which the invented entry did not. So where the old test expected a demand for `berg`, this expects none, and that `berg` is locked out. |
| `a_lockout_counts_beside_other_changes_unless_its_own_request_ends_it` | Root offboards `cy` and gives her a chart in one request. The old test demanded her offboarding again once the file had repeated that very request, although she had nothing more. This demands nothing then, and demands the removal of anything else that the file gives her, which is a new case. |
| `a_deactivation_is_undone_under_any_spelling` | The provider has deactivated `Ana` first. The real ledger ends other spellings only with one that is deactivated, so my first scene without that failed. |
| `a_tuple_undoes_an_offboarding_under_either_spelling`, `a_file_may_end_its_own_lockouts_and_the_provider_its_own`, `a_long_hold_takes_few_searches_and_needs_nothing_from_before_its_restore` | The same cases. |
| `a_providers_request_in_a_left_out_file_is_repeated_only_after_all_before_it` | One more edit must be refused: an added request. |
| `requests_that_were_left_out_are_neither_merged_nor_split` | It compares the entries that have applied. The trail now also has the left-out revocation as a note that has not. |
| the unit tests of `left_out.rs` | They pass a sealer, where they passed none. The assertions are the same. |

Nobody else has checked these changes yet.
