# A stream of removals starved a large request, and every grant waited with it

State: mended. An offboarding of somebody in over 10 million groups can still hold the log for too long, if it comes to one entry.

**How it showed.** Independent testing of a1a4c50e found four cases, none of which needs a fault. Three were still there at d940ba0e, where these figures are from. Each is one run on 4 cores of a busy machine.

| the large request | beside it | it took | unrelated grants waited | now, in the tests' build |
| --- | --- | --- | --- | --- |
| 20,000 `revoke_all` | the provider takes the same people out of a group | 0.9 s, and 30 s at a1a4c50e | 0.1 s | 1.7 s and 0.2 s |
| the same | 100 suspensions of the same people a second | 24 s, until they ended | 11.6 s, then a 429 | 0.6 s and under 0.1 s |
| the same | a binding copies 1,500,000 memberships | 9.5 s, until it had | 8.5 s | 1.0 s and under 0.1 s |
| a scoped administrator's 50,000 grants | her own 20 `unset_parent` a second | 20 s, until they ended | 11.3 s, then a 429 | 4.3 s and 0.4 s |

**Cause.** G6 lets removals pass, on the ground that each fact can be removed only once. But a plan reads up to millions of facts, and each removal cost it the whole plan. After 8 spoilt plans, all that gives access waited for a commit that never came.
G6 was also meant to hold the sweep back, but only submitted entries were asked about.

**Fix.** [The decision](../starved-requests.md) has the options.

- A request has 10 plans, and is then one entry (G7).
- The leader holds no write back for over 500 ms, however many plans and jobs follow each other.
- The sweep rests while a spoilt request is planned again.
- An offboarding's plan no longer depends on its people's own deactivations, on their suspensions unless it was to suspend them, or on groups that keep nobody out. So the usual streams cost it no plan.

**Test.** The `g7_` tests in the state's `stage/tests/starving.rs` spoil every plan, with suspensions, a provider's deletions, leaves, expiries, a scope's moves, and the sweeps of a binding and of its end. `g2_removing_the_same_people_meanwhile_costs_an_offboarding_no_plan` is beside them.
The node has `an_offboarding_outlasts_lock_outs_that_spoil_each_plan_and_no_grant_fails_beside_it`, and the tests of `stager/holds.rs`.

**Cost.** A request that comes to one entry holds the log as every large request did in release 0.1, and lock-outs wait for it. It is logged twice, and its sender's allowance pays for both.
