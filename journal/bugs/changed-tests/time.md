# Changed tests: expiry, admission and elections

Somebody who wrote none of these changes has checked each.

| test | change | verdict |
| --- | --- | --- |
| `expiry::without_a_leader_an_expired_grant_still_allows_and_is_shown_as_overdue` | It is replaced by one that demands the refusal. | Needed, since it demanded the bug. The new one still checks the metric and the healing. |
| the checker's `a_grant_expires_neither_early_nor_more_than_a_second_late` | It checks at 71.99 s, and not at 90 s. | As strict. `Prefix` goes by positions, which are the same, and an allow at 90 s now breaks `Expiry` too. |
| the checker's `an_expiry_may_wait_for_a_leader` | Its late allows have become a refusal and denials. | As strict. The refusal passes only where the grant may still be there, and a later allow still breaks `Prefix`. |
| `verify`'s rule `Available` | It accepts `expiry_overdue`. | Needed. It does so only if a grant that is due decides an answer of the call, or if a write of unknown fate has hidden the ward's state. It would accept a refusal that came before the 750 ms, which the protocol's tests rule out. |
| admission's `nothing_else_takes_the_reserve_of_protective_requests` | Each lane admits 100 requests, and not 6,250. Demands have a size in bytes. | As strict. The numbers are exact, and each lane is still filled after the others. |
| admission's `a_client_that_has_used_its_quota_holds_up_only_itself` | A flag has become a `Cost`. | The same test. |
| the worker's fake neighbour | It returns the new type of error. | The same tests. |
| `expiry::a_leader_whose_clock_is_years_ahead_ends_no_grant_or_token_and_trims_no_trail` | Its setup has moved into two functions. | Its assertions are untouched. |
| the log's `a_leader_that_resigns_ends_its_term_although_every_follower_answers` | It became `a_leader_that_reaches_no_successor_soon_resigns_…`, since `Log::resign` is now part of `Log::step_down`. It has 5 nodes, which accept no new connection. | It demands the same, and also the decision to resign, within 3 s. It is stricter, and the change was needed. It passed 12 runs of 12 on a crowded machine. |
| `disks::histories::a_forced_excuse_ends_the_old_tokens_…` | Before it kills node 2, it waits until that node's log has the first grant. | It failed once on a busy machine, where the other two had committed the grant before node 2 wrote it. Its assertions are untouched. The wait forces an order that the test had assumed, so it is as strict. |
| the log's `net::tests` | `engine::start` now stores the handle of Raft itself. | The same tests. |
| `agents::no_signal_that_operators_send_ends_a_member_without_a_word` | Its second reader added SIGXFSZ. | It only demands more. Another reader agrees, and it passed 13 runs of 13. |
| the follower of the log's `net::tests` | It is given its disk, which a pre-vote needs. | No assertion has changed, and another reader found it as strict. |

The review of [the fix to emergency access](../wrong_clocks_prolong_emergency_access.md) changed `nor_does_it_prolong_an_emergency_access`. With a lead of 12 hours it demanded success for an access that was already over, and now demands a refusal.
It is as strict: with a lead just under 65 s, an access of 60 s must still end 65 s after the witnessed time, and with 65 s it must be refused.

A second reader agrees, by reading. The old case demanded the bug, so the change was needed. The end is still asserted to the millisecond, and now on both sides of the boundary.
