# The costly requests of several callers added up ahead of a lock-out

State: mended.

**How it showed.** 20 callers sent short requests to each of 3 nodes without a pause, while root locked people out. Promise 5 allows a lock-out 2 s.
The machine was busy, the first column is of a release build, and the second of a test build:

| the callers' requests | lock-outs before | after |
| --- | --- | --- |
| SCIM renames of a user with 120,000 grants | 26 to 37 s | 0.4 to 1.0 s |
| `leave` under `lifts_lockout`, below 99,000 groups | 12 to 16 s | up to 0.4 s |
| `revoke_all`, below the same groups | 11 to 17 s | 0.1 to 0.4 s |

**Cause.** [The quota for such requests](change_admin_stalls_lockouts.md) is for one caller, in one lane of one node, and nothing bounded their sum. It also took `revoke_all` for a few milliseconds, where it can take 60.
It left out `define_role`, the changes to models, and a sender who has put herself below so many groups that each judgement of her rights takes 1 ms.

**Fix.** A node tells the leader what a request may cost, and the leader holds it outside the log until there is room. [SECURITY.md](../../SECURITY.md) has the numbers.

- **One window** serves long commands and those that may cost as much, so the two cannot add up. A command that was slow to apply keeps its room until it is in force. One that was quick gives it back at once, as long as under 50 ms of such work is not yet in force.
- **The log rests after slow searches**, for half as long as they took. Without that they kept it busy all the time, one follower fell behind, and lock-outs through that node returned after up to 2.6 s.
- **Offboardings have a second window**, since they are lock-outs and come in bursts.
- **Lock-outs go first, and then callers take turns.** The quota stays, and bounds what one caller has waiting. What waits for a window holds nothing in admission that a cheaper request needs.
- **A request that was let in as cheap is held to that**, at its own position. If it is not cheap there, it applies nothing, and its node proposes it again as a costlier one. Looking at the state beforehand would not do, since one `join` can make thousands of waiting requests costly.

A lock-out still waits for the one request that is in the log, [which can itself take long](one_request_holds_the_log.md). One that is costly itself, such as a deactivation with a rename, also waits for one costly lock-out of each other caller.
A node replies only once it has applied the lock-out itself, so one that is much slower than the majority, and feeds no server, can still reply late.

**Test.** The cluster tests `costly_requests_enter_the_log_one_at_a_time_whoever_sends_them_to_whichever_node` and `a_request_that_costs_more_than_it_seemed_to_is_proposed_again_and_applies`.
The log's `a_costly_command_waits_for_the_last_to_be_in_force_only_if_that_was_slow_to_apply` and `no_search_follows_a_slow_one_until_that_is_in_force`, and those in its `leader/gate.rs`. Admission's `costly_requests_that_wait_for_the_leader_keep_no_cheaper_lock_out_waiting`.

**Cost.** The whole cluster commits one rename, SCIM change to a group, move by a scope, role or model at a time, and 64 offboardings, where each caller had as much at each node. All but the offboardings take turns with large requests.
A large offboarding takes 2 entries. The log has a new kind of command, and nodes have a new request to the leader.
