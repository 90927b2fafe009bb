# Existing tests that changed with the fixes to keys, rights, SCIM and enrolment

| test | change | verdict of a second reader |
| --- | --- | --- |
| `any_token_for_a_name_takes_that_names_one_valid_invitation` | It is replaced by `a_token_that_has_ended_cannot_take_the_place_of_a_valid_one`. | It was needed, since the old test demanded the bug. The scene is the same, and the new test is stricter. |
| The other unit tests in `crates/state/src/enrolments.rs` | Each token names a position. | It was needed, and they are as strict. The forged and the late token name the right position, so they still fail for their old reasons. |
| The SCIM harness's `administer` | It calls `forget_vacated` itself. | It was needed, and the tests are as strict: they act as root, and a test of the node covers everybody else. |
| `no_rename_and_no_offboarding_by_the_provider_lifts_a_block` | It has another assertion. | It is stricter. |
| The harness in `crates/state/src/capacity/tests.rs` | An act states no age. | It was needed to compile, and changes nothing else. |
| `all_tokens_of_an_administrator_follow_her_activation_and_end_with_her_deletion` | The second reader added a suspension and its end. | Only assertions were added. |
| `what_is_read_in_the_minute_after_a_long_pause_arrived_before_it` | The second reader added the position to what it compares. | Only assertions were added. |

A third reader has checked the last two rows by reading, and agrees.
