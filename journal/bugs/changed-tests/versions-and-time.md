# Changed tests: versions, and the nodes' time

| test | change | why |
| --- | --- | --- |
| `enrolment_waits_until_every_member_has_been_upgraded`, `a_store_is_refused_while_a_member_could_not_read_it` | Replaced by `a_member_of_release_0_1_is_turned_away_at_the_handshake`. | They held features back for members of version 7, which can no longer join at all. |
| `no_receipt_is_begun_for_a_repeat` | It watches a channel in place of the node's store of receipts. | The state has left the node's crate. |
| The two `known_issue_a_clock_that_is_before_the_log_…` tests | Renamed, and no longer expected to fail. | The bug is mended. |
| `nor_does_a_node_go_by_the_earlier_of_two_clocks`, `a_slow_clock_prolongs_no_token_while_a_node_is_down` | The second clock and the expiries move 10 minutes ahead, where the first clock moved back. The assertions are the same. | A clock that goes back is now found out, so the old scene ends in a plain denial. |
| The protocol's `expiries::`, and one of `rounds::` | They expect the node's time plus 3 ms, where it was less 750 ms. | A grant decides no check after its time. |
| The log's `clock::model_tests` | Nodes report and hear as in production, with borrowing. | It covers more. |
| `a_nodes_own_checks_wait_for_its_first_lease` | It calls `outwait_expiries`. | That has replaced `pin_unexpired`. |
| The probes of `verify` that do not wait | After `expiry_overdue` they ask again, with the grace period. The checker is unchanged. | [A server's time is early by a request's way](../../expiry-on-time.md). |
| The two tests of `scim/stall_detector.rs`, and `what_is_read_in_the_minute_after_a_long_pause_arrived_before_it` | Restated in `http/arrivals.rs`. A stall of 4 s is now suspected for 4 s, where one detector alone stopped after 0.5 s. | The two detectors are one. |

## A model's second reading

**The probes of `verify` were weakened.** They drop the first refusal, so a server whose time was too early by up to 300 ms would pass, or by up to 1 s with fixed leases.
Some change was needed, since such a refusal can now come a request's way early. The cluster test `a_check_that_may_not_wait_is_allowed_until_just_before_a_grants_time` now holds that to 100 ms on a healthy cluster. Under faults only the protocol's tests bound it.

The rest are as strict. The restated test of two pauses keeps both of the old one's moments, 20 s and 22 s. No feature waits for a cluster version now, so the next one that does needs such a test again.

## After the first full run

| test | how it failed | change |
| --- | --- | --- |
| `verify`'s rule `Available` | In 3 stages, 8 calls waited 0.4 to 0.9 s, all while the nodes had no working leader. A check that a due expiry decides now waits, where it used to allow for 750 ms. | The first second after such a grant fell due no longer counts towards the 300 ms. A model's second reading found our first version too loose, since it added 1 s for each question, and proposed this one. All three records pass when judged again. |
| The console's harness | Its first write met a node that the previous test had frozen, and got the 503 of rule N7. | It sends that write again, for up to 2 s, as the SDKs do. Any other error still fails. |
