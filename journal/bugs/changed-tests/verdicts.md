# Changed tests: true verdicts, and wide checks

These tests were restated for [true verdicts](../../true-verdicts.md) and [wide checks](../../wide-checks.md).

| test | change |
| --- | --- |
| ledger: `a_block_that_is_too_deep_to_reach_is_an_error_and_never_an_allow`, `what_is_near_is_found_however_deep_or_wide_the_rest_is` | The widths that were errors must now get the right answer. The error is demanded at 250,000. |
| ledger: `a_lifted_block_names_a_member_or_is_unchecked` | Deleting a membership that lifts a block is `unverified`. |
| ledger: `a_removal_or_a_block_is_followed_to_other_objects` | A deleted link was `unverified`. It is now `access_remains` or `verified`, whichever is true. |
| ledger: `revoke_all_reports_what_a_wildcard_leaves` | The last offboarding has a tuple to remove, since one of a name that holds nothing is `unverified`. |
| ledger: `the_receipt_of_a_model_that_ignores_a_block_says_so` | The finding need not be bare, and the verdict is checked too. |
| ledger: `assert_receipt`, of the random histories | It expects an empty `revoke_all` in `reached_nobody`, and the changes of `missed` and `now_allowed` in `unverified`. |
| cluster: `the_command_line_says_when_the_person_keeps_the_chart` | `revoke anna` beside `ana` exits with 3. An unrelated name still exits with 0. |
| cluster: `write_model`, in `stores.rs` | The model without blocks is written with `--lift-lockout`. |
| cluster: `over_http_a_request_is_refused_only_if_it_asks_and_then_for_good` | It is only renamed. |
| console: `an uploaded list is refused for a misspelling, until that is confirmed` | The list applies at once, and reports the name. A new test presses "Go ahead anyway" for a `leave`. |
| state: `an_offboarding_that_is_taken_for_brief_applies_only_if_it_is`; node: admission of a `leave`; the requests of the console's scenes, the fuzzer, the oracle and `verify` | A request that relied on `lifts_lockout` being off now waives it. |
| oracle: `people_reached` | It also counts members whom a rename has given a typed name that no change spells. |

## A model's second reading

All are as strict or stricter. Each old width keeps its scene, and must now get the right answer. The console's check of accessibility after a refusal has moved to the new test.
The oracle passes findings without a check on to its new statement about verdicts. The fuzzer waives both safeguards, and still asks for each in a third of its requests.
