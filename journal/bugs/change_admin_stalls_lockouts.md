# Short requests that are costly to apply filled the log ahead of a lock-out

State: mended.

**How it showed.** In `change_admin_stalls_lockouts`, an administrator sent 2,000 requests of 110 bytes, each of which made the safeguard `lifts_lockout` walk 99,000 groups. Her dismissal took 23 s.
In `provider_renames_stall_lockouts`, a provider's 200 refused renames of a user with 260,000 grants made a suspension take 18 s.

**Cause.** An administrator with `change` had no quota, and neither a safeguard nor a user's rename counted as costly.

**Fix.** Admission gives each request a cost, and every caller a quota for the costly ones, whatever their rights. In each lane of a node, one caller may have 62 requests with `revoke_all` or `set_parent` waiting for the log, 8 with a guarded `leave` or `resume`, or 1 that changes a `userName`.
A rename takes the whole quota because one that succeeds can cost as much as the largest request. Both lock-outs now take 0.1 s.

**Test.** The quota and its test gave way to fuel and [the scheduler](../scheduling-writes.md). The node's `only_a_request_that_proves_costly_waits_its_turn_and_its_lock_out_goes_ahead` demands that a `leave` and a rename are first tried with little fuel.
Its `a_flood_in_any_lane_puts_little_ahead_of_the_others_and_starves_none` bounds the work ahead of a lock-out. The cluster test `a_scoped_administrator_cannot_queue_costly_moves_even_by_hanging_up` counts the costly, refused requests that a revocation waits for. No test floods a node with guarded `leave`s.

**Cost.** Bursts of such requests from one caller are slower. Several callers, or one who uses every node and lane, added up until [the leader bounded their sum](costly_requests_add_up.md).

**Review.** On 3 nodes and 200 connections, 2,000 single `revoke_all`s took 2.1 s, against 1.8 s for as many grants, and none waited for over 0.2 s. [Deactivations by PUT committed one at a time](put_deactivations_commit_singly.md), which is mended.
