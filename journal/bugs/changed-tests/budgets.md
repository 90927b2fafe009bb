# Existing tests that changed with the fixes to budgets and the ceiling

| test | change | verdict of a second reader, by reading |
| --- | --- | --- |
| `no_kind_of_caller_fills_a_node_or_keeps_a_suspension_out_by_any_route` | It has gained the attack with a long header. | It is stricter. |
| `nobody_fills_an_agent_or_keeps_a_check_out_by_any_route` | It has gained the same attack. | It is stricter. |
| `strangers_that_stall_make_way_for_a_member_at_the_same_address` | Its strangers send a whole ClientHello, which its buffer had cut short. | It is stricter. |
| The SCIM harness, the oracle and the fuzzer | They pass a `View::reserve` that refuses nothing. | It was needed to compile, and changes nothing else. |

The second reader let the harness in `trust_tests.rs` name a provider, and made the SCIM harness's directory visible. No assertion changed.
