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
- **Lock-outs go first, [but not for ever](costly_lockouts_starve_revocations.md), and then callers take turns.** The quota stays, and bounds what one caller has waiting. What waits for a window holds nothing in admission that a cheaper request needs.
- **A request that was let in as cheap is held to that**, at its own position. If it is not cheap there, it applies nothing, and its node proposes it again as a costlier one. Looking at the state beforehand would not do, since one `join` can make thousands of waiting requests costly.

A lock-out still waits for the one request that is in the log, [which can itself take long](one_request_holds_the_log.md). One that is costly itself [can wait for more](costly_lockout_waits_for_other_callers.md).
A node that lagged behind the majority [replied late](lagging_follower_replies_late.md), and cheap requests [waited among the costly ones](cheap_requests_wait_among_costly_ones.md).

**Test.** The cluster tests `costly_requests_enter_the_log_one_at_a_time_whoever_sends_them_to_whichever_node` and `a_request_that_costs_more_than_it_seemed_to_is_proposed_again_and_applies`.
The windows and their tests gave way to [the scheduler](../scheduling-writes.md), with `a_flood_in_any_lane_puts_little_ahead_of_the_others_and_starves_none` and `lanes_go_by_urgency_and_callers_take_turns_by_their_work`.

**Cost.** Until [cheap requests were told from costly ones](cheap_requests_wait_among_costly_ones.md), this held for all requests of these kinds. The whole cluster commits one rename, SCIM change to a group, move by a scope, long role or model at a time, and 64 offboardings, [other moves or roles](moves_and_roles_commit_singly.md), where each caller had as much at each node. All but those 64 take turns with large requests.
A large offboarding takes 2 entries. The log has a new kind of command, and nodes have a new request to the leader.

Bursts of 20,000 honest requests, one change each, over 900 connections to 3 nodes with 2 servers, on 8 cores, took this long. Lock-outs beside them waited for at most 0.33 s, before and after.

| the burst | before, a release build | after, a test build |
| --- | --- | --- |
| `revoke_all` | 1.8 s | 3.0 s |
| `suspend` | 1.6 s | 1.8 s |
| SCIM's deactivations | 2.1 s | 1.8 s |
| SCIM's deletions | 1.6 s | 2.6 s |
| SCIM's removals from a group | 18 s | 32 s |

**Review.** A second reader measured those bursts, and found five faults. [Costly lock-outs starved large revocations](costly_lockouts_starve_revocations.md), and [fetching the log held up lock-outs](fetching_the_log_stalls_lockouts.md). The other three were found by reading, and are mended:

- A SCIM request that repeated a user's name stayed cheap although a rename had overtaken it, so it could rename outside the window. The test is `a_rename_does_not_pass_for_a_usual_change_because_it_was_none_when_it_arrived`.
- The entry that announces a backup or a change of members passed admission and the window by. The test is `the_announcement_of_a_backup_is_held_to_its_cost_too`.
- Judging an offboarding's cost waited for the reverse index, which a restarted node is still loading, even with no store. The test is `without_a_store_an_offboarding_is_judged_without_waiting_for_the_reverse_index`.

With the leader killed amid the burst, all 20,000 `revoke_all`s applied. By reading, every node judges a cost alike, a request that is held back uses up no key, and each room is given back when its request ends or its leader changes.
The log's `twenty_thousand_at_once_commit_through_each_node_without_an_election` had failed once beside this fix, though none of its commands meets a window. It passed 37 runs on a machine with about 4 busy threads to a core, and failed one of two at a low priority there, when the starved leader was voted out.
