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

## The second check, on 58df7cbf

An independent tester of the core made these runs, and found no lost change and no stale or wrong answer. All shared 6 cores, on a machine with a load of 80 to 140.

### The record checker

It is the one above, unchanged, with holds (h) and scopes (s).

| scenario | nodes | clock | seed | extras | result |
| --- | --- | --- | --- | --- | --- |
| staged-faults | 3 | steady | 1001 | hs | pass |
| staged-faults | 5 | auto | 1002 |  | **Expiry**, once: a tie. A staged tuple committed in the very millisecond of its expiry, which the checker takes for a removal |
| mixed | 3 | auto | 1003 |  | pass |
| mixed | 5 | steady | 1004 | hs | **Closed**, once: an application read its revocation 0.2 s after another server's did, and so had only 36 ms before the reply. The receipt said `unverified`, with 2 unconfirmed. Not traced: the agent or the client may have stalled |
| no-leader | 3 | auto | 1005 |  | pass |
| staged-blackouts | 3 | steady | 1006 | hs | pass |
| power-cut | 5 | auto | 1007 | s | pass |
| amnesia | 5 | steady | 1008 |  | pass |
| site-nodes | 5 | steady | 1009 |  | pass |
| sites | 3 | auto | 1010 | s | pass |
| chaos | 3 | steady | 1011 | s | pass |
| roster | 5 | auto | 1012 |  | pass |
| snapshots | 5 | steady | 1013 | s | pass |
| staged | 3 | auto | 1014 |  | **Expiry**, once: the same tie, for a grant |
| site-chaos | 5 | steady | 1015 | s | pass |
| burst | 3 | steady | 1016 |  | pass |
| offboard | 3 | steady | 1017 |  | pass |
| mass-expiry | 3 | auto | 1018 |  | pass |
| overdue | 5 | steady | 1019 |  | pass |
| relays | 3 | steady | 1020 | s | pass |
| waves | 3 | auto | 1021 | s | pass |
| flapping | 5 | steady | 1022 |  | pass |
| replay | 3 | steady | 1023 |  | pass |
| limping | 5 | steady | 1024 |  | pass |
| site-returns | 3 | steady | 1025 | s | pass |
| frozen | 5 | auto | 1026 |  | pass |
| large | 3 | steady | 1027 |  | pass |
| amnesia | 3 | auto | 1028 |  | pass |

### Staged requests, against a twin

Staged and small requests by root, an administrator and an owner run beside models, bindings, expiries, dismissals, retries and frequent snapshots. Scoped servers and their relay restart in every run.
Each answer is compared with a second cluster that gets the same requests one by one. With SCIM there is no second cluster: servers and nodes are compared with each other.
A power cut shuts down the member's own ext4 image without flushing, so unsynced writes are lost. "All" picks among kills, stops, freezes, cuts, power cuts, I/O errors, and empty, old or full disks, and from seed 6 corrupt files.

| seed | nodes | clock | faults of nodes | extras | result |
| --- | --- | --- | --- | --- | --- |
| 1 | 3 | steady | all | | no verdict: the harness misread the trail's effects |
| 2 | 3 | steady | none | | no verdict: it took a deleted store's sweep for an expiry |
| 3 | 3 | steady | all | backups | no verdict: the same |
| 4 | 5 | auto | all | SCIM, backups | **4 replays differed**: the archive had a gap under a tiny `--snapshot-every`, which `restore` reported. 200,093 decisions agreed |
| 5 | 3 | steady | none | | **final state differed**: the harness compared stores' ids, so that comparison is void. 346,674 decisions agreed |
| 6 | 3 | steady | all | | **the same**. 440,874 decisions agreed |
| 7 | 3 | auto | kills, power cuts | 4 replays | pass: 215,315 decisions |
| 8 | 3 | steady | 20 kills | SCIM | pass: 460,547 |
| 9 | 5 | steady | power cuts of all nodes; corrupt, empty and hung disks | | pass: 385,616 |
| 10 | 3 | steady | 19 power cuts of all nodes | SCIM, 4 replays | pass: 225,987 |
| 11 | 3 | auto | corrupt and old disks, I/O errors | SCIM | pass: 424,348 |

### Lines, deposed leaders and keys

The script `mesh` stalls single lines, splits the nodes, fails relays and changes the roster. It judges staleness and recovery, and not refusals. None of its 717,874 answers was stale, torn or went back.
In seeds 1 to 4 it ignored `waiting_for`, and so abandoned roster commands halfway. That can leave nodes off the roster, and a roster of 2 refuses further removals. It is the likely cause of the bold results, but their logs were not kept.

| script | nodes | clock | servers | result |
| --- | --- | --- | --- | --- |
| mesh 1 | 3 | steady | 40 in a site | **a roster command did not finish, and 1 node was not ready** |
| mesh 2 | 5 | steady | 4 | **a roster command did not finish, and 3 nodes were not ready** |
| mesh 3 | 3 | auto | 4 | pass |
| mesh 4 | 5 | auto | 38 in a site | **1 node was not ready** |
| mesh 5 | 5 | steady | 4 | pass, with that error mended |
| mesh 6 | 3 | steady | 4 | pass, likewise |
| deposed | 3 | auto | 0 | 304 questions to 8 deposed leaders, of which 16 were malformed, and 8 later pages of long lists. **8 searches of the trail were flagged**, apparently by too loose a pattern: the one that was compared, at 321, came after the grant, at 318 or before. Nothing else was stale |
| keys | 3 | steady | 0 | pass: 11,603 retries across 19 kills, some with emptied disks |

## Runs of the tests, from 58df7cbf

| commit | run | result |
| --- | --- | --- |
| 58df7cbf | CI, on another machine | **3 tests failed**: [two receipts](../bugs/receipts_outrun_their_budget.md) and [a directory](../bugs/region_directory_loses_its_mode.md) |
| 58df7cbf | 615 cluster tests, 3 times, 8 at once on 4 crowded cores | **3 failed**: [a change of the roster](../bugs/moving_cache_is_not_counted.md), a test that compared progress lines, and the test of the largest request |
| 09d5ba19 | that last test, 5 times on the same cores | **4 failed**, with refusals or a timeout. CI gives it 3 cores. Not traced |
| 50413a1f | CI, at a load of up to 150, stopped after 32 minutes | **5 stages of `verify` failed.** In 4 the machine stalled so often that no check was owed an answer. `verify-large` broke `Wait`, as did its rerun under that load, which was not traced. One test of the benchmark timed out |
| a66c0c03, with the next fix of drains | 2,134 Rust tests | **1 failed**, which demanded a mended bug of enrolment tokens |
