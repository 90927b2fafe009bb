# Cheap lock-outs and removals waited among the costly ones, and bursts of them were refused

State: mended.

**How it showed.** Promise 5 allows a small write 2 s. With 3 nodes, 20 callers deactivated and renamed a user with 120,000 grants without a pause, while root sent these requests.
The machine had 3 to 8 busy threads to a core. The first column is of a release build, and the second of a test build:

| root's request | returned before | after |
| --- | --- | --- |
| a deactivation that renames a user with 1 grant | 8.3 s | 0.4 s |
| the same with 10,000 grants | 10.1 s, and she kept her access until then | her access ended within 1.4 s, and the reply took 18.5 s |
| SCIM's deletion of a user with 10,000 grants | 12.5 s | 0.9 s |
| `revoke_all` of 10,000 grants | 7.7 s | 1.2 s |
| 50 `revoke_all`s of 10 grants each, in one request | 9.8 s | 0.6 s |
| a guarded `leave`, SCIM's removal of a member, a scope's move | 1.7 to 2.2 s | 0.8 to 0.9 s |

No attacker was needed. These are bursts of 20,000 requests of one change each, over 1,800 connections:

| the burst | before | after |
| --- | --- | --- |
| `leave` under `lifts_lockout`, as the command line sends it | 40 s, and 18,501 waited over 2 s | 10 s, and none did |
| a scope's `set_parent` | 5,602 in 25 s, and 2,696 got a 429 | 13 s, and none was refused or waited over 2 s |
| SCIM's removals from groups | 6,014 in 30 s, and 3,958 got a 429 | 16 s, and none was refused. The longest wait was 2.4 s |
| deactivations that rename | 4,919 in 30 s, and 4,954 got a 429 | 17 s, and none was refused. The longest wait was 2.3 s |

Plain revocations, by root or by a scope, took 6 s before and 8 s after, with waits of up to 1.5 s, which shows how slow the machine and the test build were. No request of any burst ended as `unknown`.
At 2 to 3 busy threads to a core, a second run of the two SCIM bursts waited 1.9 s at most. No release build was measured after the fix.

**Cause.** [The leader's window](costly_requests_add_up.md) judged these requests by their kind, and so let in 1 or 4 at a time however little they did. An offboarding counted as costly from 2,000 facts on, shared among all the changes of its request, although it removed only 5,000 at most.

**Fix.** Only a request that has proved to be costly waits among the costly ones.

- **Every short request but a change to a store is first tried as a brief one**, of which 64 are let in at once. At its position its searches are run with a small budget, and the facts that it would move are counted. If they are too many, it applies nothing and is proposed again.
- **An offboarding removes 2,000 facts at most, and [marks the rest](../large-removals.md).** So only its search for a lock-out to keep can make it costly.
- **The deactivation in a costly SCIM request goes ahead by itself.** A deactivation applies alone anyway if the rest is refused, so this makes no state that a provider could not meet before. The rest no longer counts as a lock-out at the leader.

[A request that is costly itself still takes turns](costly_lockout_waits_for_other_callers.md).

**Test.** The node's `only_a_request_that_proves_costly_waits_its_turn_and_its_lock_out_goes_ahead`, and the five in its `state/trust_tests/costs.rs`.

**Cost.** A costly request takes one more entry, and a costly deactivation or deletion two, of which the audit trail shows the deactivation. A brief request's searches run twice.
An offboarding of 2,000 to 5,000 facts now leaves work for the sweep, which slows checks under a model until it is done. The same entries may be judged otherwise than before, so an older log must not be replayed.

**Review.** A second reader found two bugs that this fix had brought: [dry runs passed for brief](dry_runs_pass_for_brief.md), and [a refusal could follow a deactivation that had applied](refused_after_its_deactivation.md).
By reading, each judgement of cost walks ordered sets, so all nodes agree on it, and a first try that is held back does not use its idempotency key. The fuzzer's usual seeds, scim2 and Schemathesis passed.
