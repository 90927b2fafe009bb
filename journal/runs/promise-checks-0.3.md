# Checks of the promises, towards 0.3

[The earlier page](promise-checks.md) gives the method.

## aab1c9f3

An independent tester of the core passed 12 of 13 scenarios, with nothing lost or stale. The other failed on a tie of 1 ms in the checker itself. The records of those runs were lost.

## 3a806dc3

Another independent tester added an application that takes holds (h), and scopes for every other server and relay (s). The rules for holds have no self-test. The runs shared 6 cores with other work. No acknowledged write was lost, and no check was stale or wrong.

| scenario | nodes | clock | seed | extras | result |
| --- | --- | --- | --- | --- | --- |
| site-nodes | 5 | steady | 72 |  | **Lease**: known. A node that was cut off, apparently from the leader, left its writes unanswered until the link returned |
| staged | 3 | steady | 901 | hs | pass |
| staged-faults | 3 | auto | 902 |  | pass |
| no-leader | 3 | auto | 903 | h | **Standing, Closed**: `Standing` is the known bug of split nodes. `Closed` is [the lapsed hold](../bugs/lapsed_hold_gets_a_clean_receipt.md) |
| mixed | 5 | steady | 904 | hs | pass |
| sites | 3 | auto | 905 | hs | **Relays, Site**: time only. These rules do not excuse a wait for holds. The two longest waits, 1.29 and 1.46 s, began just before a site fell silent, and the documents say 1.25 s |
| staged-faults | 5 | steady | 906 | hs | **Outcome, Expiry, Recover, Lease, Wait, Progress, Staged**: [the leader's deadlock](../bugs/leader_deadlocks_with_holds.md), by its symptoms |
| no-leader | 5 | steady | 907 |  | pass |
| staged | 5 | auto | 908 |  | pass |
| mixed | 3 | auto | 909 | h | pass |
| sites | 5 | steady | 910 |  | pass |
| site-chaos | 3 | steady | 911 | hs | pass |
| power-cut | 3 | steady | 912 | hs | pass |
| relays | 3 | steady | 913 | h | **Relay**: time only. The examples match sessions that take 0.6 s to close, which this rule does not excuse |
| roster | 3 | steady | 914 | hs | pass |
| flapping | 3 | steady | 915 | h | pass |
| snapshots | 3 | steady | 916 | hs | pass |
| chaos | 5 | auto | 917 | hs | pass |
| amnesia | 3 | steady | 918 | h | pass |
| waves | 3 | steady | 919 | hs | pass |
| staged-blackouts | 5 | steady | 920 | hs | **Expiry**: probably the checker's: a tuple was written in the very millisecond of its expiry |
| staged-blackouts | 3 | steady | 921 | hs | no verdict: [the leader's deadlock](../bugs/leader_deadlocks_with_holds.md), with stacks |

Earlier starts gave no verdict, through this tester's own errors: seeds 901 to 904 once (the checker's mount hid a record under /dev/shm, and 904 was stopped), and 901 to 915 once (a missing import).

### Scoped servers beside unscoped ones

All have 3 nodes and steady clocks. Seeds from 6 on also compare links and plans. In 6 and 7, the plans with columns were malformed.

| seed | result |
| --- | --- |
| 2 | no verdict: it sent checks to the socket for holds |
| 2 | pass: 458 steps |
| 3 | 1,629 steps. 4 holds on one server could not be taken just after a binding, when its scoped relay reloaded. Not traced |
| 5 | 1,229 steps. 8 sessions were open at a reply with a server unheard. The 4 examples ended as `not_current`, as in [an unbinding](../bugs/unbinding_outruns_scoped_holds.md) |
| 6 | pass: 632 steps |
| 7 | pass: 1,248 steps |
| 9 | 577 steps. 2 holds whose user was a group ended as `unanswerable` on a scoped server without grants. That fits the exception in docs/teams.md. Not traced |

## The cases of known bugs, on 75269bdb

The developers ran 57 scripts from the independent testing of 0.2, on shared cores, and all passed. Two first set no scene: one had a static binary, which it cannot pause, and one the wrong `nginx`.
Five that need idle cores did not run. At 3a806dc3, three of those failed, as [the distant site](../bugs/distant_site_refuses_without_relays.md) and [the restarted agent](../bugs/restarted_agent_shuns_the_nodes.md) record. The checker has not run since 3a806dc3.
