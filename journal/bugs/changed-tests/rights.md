# Existing tests that changed with the fixes to deactivations, tokens and expiries

| test | change | verdict of a second reader |
| --- | --- | --- |
| `known_issue_a_provider_stops_when_its_tokens_issuer_is_deactivated` | It is replaced by `a_provider_has_no_token_that_stops_with_a_person`. The operator's attempt to issue the token must now fail, and root's token must outlast her. | As strict. Its last assertion is kept, and the scene that it lost is now asserted to be refused. |
| `known_issue_an_administrator_under_an_unrelated_sub_escapes_her_deactivation` | It is replaced by two tests in `departures.rs`. The appointment after her user must now fail or name that user, and one from before must end with her deactivation. | Stricter. Both demand that she has no rights afterwards. |
| The three `known_issue_` tests of the ceiling and of a scope's groups | They are plain tests, with the same scenes and limits. The one of groups also asks the new limit, and the one of deactivations has more assertions. | As strict. No limit changed. The one of expiries allows twice the ceiling, as it did before. |
| `status_warns_of_a_provider_that_is_locked_out_or_whose_token_ended_with_its_issuer` | An operator can no longer issue that token, so it asserts her refusal, and that her lock-out and dismissal stop nothing. It gained the revocation of the last token, and a new name. | As strict. The two warnings that it dropped are of states that can no longer arise. |
| `an_administrator_under_an_external_id_shares_every_lock_out_of_her_user` | Two administrators whom no user accounts for are appointed before the users are made, since afterwards that is refused. The assertions are the same. | As strict, and needed. |
| `revoking_a_token_names_those_that_may_have_been_issued_with_it`, for the command and for the console | They have new names, and also demand that the later token has ended. | Stricter. |
| `a_scope_of_links_builds_no_chain_that_checks_cannot_follow` | Its scene moved into a helper that a new test shares. | As strict: the same 3 and 30 links. |
| `a_token_that_has_stopped_working_does_not_use_up_its_holders_rate` | The holder has `change` in place of `provision`, since an operator can no longer issue a provider's token. The rate is the same for both. | As strict, and needed. |
| `a_held_cluster_obeys_only_root_…`, `a_renamed_users_old_name_is_unknown_…`, the oracle, the fuzzer and the console's harness | Their appointments say that they are outside the directory, since they follow the first user. The console's test of the trail expects those words, and its test of an appointment gained them. | As strict, and needed. The flag changes nothing for a name that is a user's. |
| `a_provider_has_no_token_that_stops_with_a_person` and `only_an_operator_locks_a_provider_out` | Their provider is appointed as outside the directory, since a person holds `provision` beside it. The assertions are the same. | As strict, and needed. The second no longer has a provider that is only presumed, but that one takes the same branch, and `nobody_prepares_a_providers_lock_out_before_its_first_write` covers the time before the presumption. |
| `costly_requests_enter_the_log_one_at_a_time_…` | Its two providers are appointed as outside the directory, since only a sole one is presumed to be. Nothing else differs. | As strict, and needed. The flag changes no cost and no order. |
| `upgrades/record.sh` | One administrator is appointed as outside the directory, and another as a user. | It was needed, and the fixture now holds both kinds. |
| `during_a_hold_a_provider_locks_users_out_…`, `a_person_from_before_the_directory_does_not_pass_for_the_provider` and `whoever_is_presumed_to_be_the_provider_…` | Their unidentified provider uses an API token, since one who signs in is now refused at once. The second also asserts that her write is refused. The third is now `an_unidentified_provider_stays_alone_…`, and also asserts the lock-out once `provision` is taken. | As strict, and needed. No assertion is gone and two are new. A provider that signs in is covered by `an_unidentified_provider_is_listed_and_nobody_can_sign_in_as_it`. |
