# Checks of the promises from outside

Each run here is a check from outside, by somebody who wrote none of the code. Every run is recorded, failures included, and none was repeated to make it pass.

The check holds a release build to a list of promises that was frozen at 9aaba77, whatever later documents say. Numbers are those of [docs/guarantees.md](../../docs/guarantees.md).
Every node and agent is a process with default flags, in a network namespace of its own. Clients record all that they send and get while members fail, and a reference model judges that record.
The checker is not part of this repository. A seed fixes the clients' choices and the faults, but not the timing.

## All 19 scenarios

| commit | nodes | seed | machine | decisions | acknowledged writes | faults | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2b091fcb | 3 | 270102 | beside builds on other cores | 3,554,001 | 107,617 | 280 | **failed** in 9 scenarios, once with wrong answers |
| d4696d62 | 5 | 581437 | 8 cores, beside builds and tests on the other 24 | 3,304,070 | 139,965 | 307 | **failed** in 4 scenarios, all with requests of 250,000 changes |

### 2b091fcb, with 3 nodes

No acknowledged write was lost, and no answer came from before one.

| broken promise | scenario | what happened | since then |
| --- | --- | --- | --- |
| 2, 3, 6, 12, 13 and 14: answers agree with the log | `offboard` | 1,412 checks and 8 explanations wrongly denied a person whom a `revoke_all` had taken out of a million groups. | [mended](../bugs/offboarding_from_many_groups_suspends.md) |
| 15: an expired grant does not allow | `overdue`, `no-leader`, `limping`, `large`, `long-faults`, `amnesia` | 7,255, 3,589, 1,053, 21, 2 and 1 decisions allowed over 1 s after an expiry, or over 3 s on a failing server. | [mended](../bugs/expired_grant_outlives_leader.md) |
| 15: an expiry takes at most 1 s | `large`, `replay`, `mass-expiry` | Expiries were up to 1.64, 1.10 and 1.07 s late. | [open](../bugs/one_request_holds_the_log.md) |
| 17: writes go on | `limping` | No write succeeded for 5.1 s while one node's link was throttled. | [mended](../bugs/congested_leader_keeps_its_term.md) |

### d4696d62, with 5 nodes

No acknowledged write was lost, no answer was stale or wrong, and no expired grant allowed beyond its bound. No healthy server refused, except where an overdue expiry decided the answer.
The evidence includes 2,296,502 answered checks, 343,923 refusals, 13,015 exports, 17,559 repeated ids and 126,956 receipts.

| broken promise | scenario | what happened |
| --- | --- | --- |
| 5: a small write waits at most 2 s | `large`, `replay`, `offboard` | 44, 23 and 16 writes waited longer, for up to 4.0, 3.4 and 2.4 s. |
| 15: an expiry takes at most 1 s | `large`, `replay`, `offboard`, `mass-expiry` | Expiries were up to 2.2, 3.0, 2.1 and 1.7 s late. |
| 18: a server answers within 5 s of its fault | `replay` | After a power cut amid large requests, all 4 servers refused for over 5 s, and for up to 5.9 s. That was 1,188 checks. |

Every slow write that applied had exactly one large request ahead of it, and neither the machine nor its disk stalled for over 0.1 s. So these waits are [the open bug](../bugs/one_request_holds_the_log.md), and no queue.
In the slow recovery, the node that came to lead ran after about 1 s, and led after about 3 s. The servers, whose checkpoints could lack a request of 250,000 tuples, answered nearly 3 s after that. The cause was not traced further.

The run on 2b091fcb did not break promises 5 and 18, but it had 3 nodes on its cores and not 5. The two runs do not show whether the code has become slower.

## The cases of known bugs

On d4696d62, each of the 68 cases of lost changes (14), stale answers (14) and bugs that were mended earlier (40) ran once, and all passed. [The index of bugs](../bugs/README.md) describes the first two kinds.
The cases `abandoned_attempt_grants_again` and `long_timeout_grants_again` step the nodes' wall clocks, by which keys no longer age, so their passes prove little.

### 414100c4

Each case ran once on a release build with 8 cores: those about time one after another, and the others 6 at a time. The native libraries for C, Go and Java were those of 4d44b8fd.

| kind | cases | ran | passed | failed | could not set their scene |
| --- | --- | --- | --- | --- | --- |
| lost changes | 14 | 14 | 14 | 0 | 0 |
| stale answers | 14 | 14 | 14 | 0 | 0 |
| security | 18 | 18 | 18 | 0 | 0 |
| wrong reports | 27 | 27 | 26 | 0 | 1 |
| crashes and hangs | 33 | 32 | 31 | 0 | 1 |
| time and recovery | 18 | 11 | 10 | 1 | 0 |

- `one_request_holds_the_log` **failed**: a revocation waited 1.3 s, against a limit of 1.2 s. That is [the open bug](../bugs/one_request_holds_the_log.md). Two cases of large requests that passed saw lock-outs wait 2.5 and 2.6 s.
- `console_says_offboarded` looks for a page that is now called "Suspend a firm". A copy with the new wording passed.
- `echoed_header_fills_memory` lost its node, and did so again in a run made to find the cause. There the node was killed at 502 MB in the second attack, whose limit is 3,000 MB: the guard of the first attack, whose limit is 500 MB, had missed the restart.
  A copy that waits 0.5 s before the restart passed with the same limits, at 144 and 766 MB. Nobody else has checked either copy.

There was no time for `toggled_name_kills_node`, `room_is_noticed_late`, `short_pauses_suppress`, `bursts_swamp_slow_links`, `offboarding_many_holds_the_log`, `restart_replays_refusals`, `restart_replays_renames`, `lapsed_term_slows_election`, or the 40 cases that were mended earlier.
The later fixes 60f4bb77 and 38cb8fae are not covered.

## Variants of those faults, under load

These use the same clients and rules, with faults that the 19 scenarios lack. They ran on an overloaded machine. The runs on 2b091fcb show whether a variant can find anything.

| variant | fault |
| --- | --- |
| `torn` | A bare majority acknowledges writes. Power then fails everywhere, and whatever no finished sync covered is cut off, or reads as zeroes. |
| `torn-large` | The same, while a request of 2 MB is being synced. It was added because `torn` tore at most 508 bytes of a log. |
| `hung-disks` | Syncs hang for 7 s on all nodes, on the followers, on the leader, and on the servers, while grants come due. |
| `clocks` | The leader's clock jumps by 2 days either way, while grants have a day left. Then a minority dies, the rest restart, and it jumps again. |
| `clocks-no-leader` | There is no leader while grants come due, and the clocks of one node and two servers are an hour off. |
| `bad-majority` | A bare majority acknowledges writes, and then all its disks are emptied or damaged, or `excuse` is tried without `--force`. Its true disks return after 7 s. |

The runs with 3 nodes have the seed 90311, and those with 5 have 90312. All runs of `torn-large` have 90313. Each cell gives the decisions and the writes, and then the verdict.

| variant | d4696d62, 3 nodes | d4696d62, 5 nodes | 2b091fcb, 3 nodes |
| --- | --- | --- | --- |
| `torn` | 185,287 and 4,447: passed | 168,851 and 5,682: passed | 172,472 and 4,247: passed |
| `torn-large` | 156,279 and 3,631: passed | 160,847 and 5,269: passed | 137,209 and 2,872: passed |
| `hung-disks` | 176,672 and 4,593: passed | 152,298 and 5,842: passed | 176,587 and 4,279: **failed**, with 11,357 overdue allows |
| `clocks` | 174,275 and 5,101: **failed** `Outcome` 28 times | 179,700 and 6,954: **failed** `Outcome` 63 times | 173,510 and 4,867: **failed** `Outcome` 394 times, with 35 overdue allows and early times in `in_force_by` |
| `clocks-no-leader` | 114,396 and 2,847: **failed** `Outcome` 9 times | 105,413 and 4,036: **failed** `Outcome` 73 times | 126,352 and 2,610: **failed** `Outcome` 11 times, with 10,032 overdue allows |
| `bad-majority` | 95,022 and 2,807: passed | 92,357 and 4,096: passed | 137,235 and 3,823: **failed**, with 380 lost writes and 14,126 stale answers |

The failures of `Outcome` on d4696d62 break no promise. That rule takes an entry that is dated over 2 ms before its request was sent for one that should not have applied.
A leader whose clock is outvoted dates entries by a peer's reading, which is late by its way over the network. All 173 entries were dated at most 8 ms early, all were acknowledged, and none had been a dry run or answered `not_applied`.

`torn` and `torn-large` pass on 2b091fcb too, so they do not test [the fix for torn appends](../bugs/torn_append_discards_the_log.md). They lose no directory entry either.

## What these runs do not show

Only root sent requests under load. No SDK, SCIM, OpenFGA API, condition, backup or restore was used there, and no fleet had over 12 servers. No run under load covers the fixes that came after d4696d62.

## After the last fixes

Somebody who wrote none of the code ran all 19 scenarios on 3b7f26cd, with 3 nodes (seed 166661) and with 5 (seed 450617). Each run had 8 cores, and some of the project's own tests ran on the machine meanwhile.
**Nothing was lost, stale or wrong**, in 6,300,919 decisions and 228,232 writes. These rules about time broke:

| rule | where | worst | bug |
| --- | --- | --- | --- |
| Progress | `limping`, with 5 nodes | no write for 5.8 s | [a throttled leader](../bugs/throttled_leader_finds_no_successor.md) |
| Expiry | `large`, `replay`, `offboard` and `mass-expiry`, with 3 nodes and with 5 | 2.8 s late | [one large request](../bugs/one_request_holds_the_log.md) |
| Wait | the same four, with 5 nodes | 3.0 s | the same |

## 8ff21fac

Somebody who wrote none of the code made these runs on a release build. **The 19 scenarios lost nothing, but wrong clocks showed five new bugs, of which two lose changes.**

### All 19 scenarios, with 3 nodes

The run had the seed 359143, and 8 cores, beside builds and tests on the other 24. Nothing was lost, stale or wrong, in 3,248,340 decisions and 93,880 writes, under 282 faults. It **failed** in 4 scenarios, all behind [one large request](../bugs/one_request_holds_the_log.md):

| rule | where | worst |
| --- | --- | --- |
| Expiry | `large`, `replay`, `offboard` and `mass-expiry` | 1.90, 1.76, 1.43 and 1.60 s late |
| Wait | `large`, 3 times | 2.04 s |

### The cases for which there had been no time

All 8 passed, in one run each. The 7 that measure time had 8 cores, and ran one after another.

| case | what it saw |
| --- | --- |
| `toggled_name_kills_node` | The node ran on after 70,000 grants and revocations. |
| `room_is_noticed_late` | The server answered 0.5 s after it had room. |
| `short_pauses_suppress` | The server answered at once after each of 5 pauses. |
| `bursts_swamp_slow_links` | None of 4,259 checks was refused, and writes waited for up to 0.8 s. |
| `offboarding_many_holds_the_log` | A revocation waited for 0.9 s, against a limit of 1.2 s. |
| `restart_replays_refusals`, `restart_replays_renames` | The server refused for 0.7 and 1.3 s after the restart. |
| `lapsed_term_slows_election` | A leader came after 4 syncs. |

The two adapted cases are as strict as their originals, and both pass.

- The copy of `console_says_offboarded` changes two words, to those that the page now uses. Its control shows the green notice that it looks for, and it fails on a binary from which the test of the receipt's verdict was taken out. The original still cannot set its scene.
- The copy of `echoed_header_fills_memory` changes one message, and waits 0.5 s after it has killed the node. Its attacks and limits are the same. The node took 144 and 757 MB. With limits of 100 and 600 MB both attacks fail it, so both guards work.

### A second look at `Outcome` under wrong clocks

The earlier judgement stands: those failures break no promise. The earlier records are gone, so the two variants were written again from their descriptions, and run with 3 nodes and the seed 7101.
Each record was also judged by a rule that reads no node's clock. An applied entry must have an attempt that was neither a dry run nor `not_applied`, and its position must be above all that any client had seen before that attempt began.

| variant | decisions and writes | entries dated early, which `Outcome` reports | by at most | entries that break the rule of positions |
| --- | --- | --- | --- | --- |
| `clocks` | 133,092 and 4,400 | 0 | | 0 |
| `clocks-no-leader` | 55,344 and 1,546 | 3 | 6 ms | 0 |
| `clocks-far`: the leader's clock is 2 days off, and the nodes' links take 20 and then 80 ms | 92,374 and 445 | 102 | 86 ms | 0 |
| `far`: the same links, with right clocks | 66,559 and 445 | 0 | | 0 |

So the error needs an outvoted clock, and grows with the link's delay, as a peer's reading would. None of the 105 entries ever had an answer of `not_applied`, and no `in_force_by` in these runs was contradicted by a check.

The checker has a blind spot here. It judges an early expiry by the entry's own date, and so misses one whose date is wrong too. The records of the variants with a clock that is ahead and grants that have a day left were therefore also searched for denials before the true time.

### Wrong clocks

In each of these, only a minority of the running clocks was ever wrong. [The index of bugs](../bugs/README.md) gives the present state of each bug.

| case | fault | verdict |
| --- | --- | --- |
| `excuse_after_wrong_clock` | An excuse runs while one node's clock is 2 days ahead. Later, with right clocks, a member that has seen more elections is excused, beside one old disk on a rebooted machine. It then returns. | **Failed**: an acknowledged revocation was undone on all 3 nodes, and the check allowed. The second excuse raises the term to the time, which the first had already passed. |
| `one-wrong-at-a-time` | A minority's clocks jump 2 days ahead, and those nodes die. 5 s later the leader's clock does the same. | **Failed**: grants with a day left ended for good, since a dead node's last reading still votes. With 3 nodes, 5,229 checks wrongly denied, and with 5 nodes 4,810. |
| `restore_after_wrong_clock` | A forced excuse runs on a machine that is 2 days ahead. A backup from before it is restored while 2 old nodes are frozen, and they then wake. | **Failed**: the server took the restored history for an earlier one, and allowed a revoked grant in 147 of 147 checks. |
| `clock-drifts` | 1 of 3 nodes is dead, and the others have restarted. The follower's clock drifts to 8 s behind, and the leader's is right. | **Failed**: 2,649 checks allowed, up to 8 s after an expiry. Entries and their `in_force_by` were dated up to 8 s early. |
| `clock-behind` | One node's clock is 4 s behind, which is too little to be outvoted. | **Failed**: 350 entries had an `in_force_by` from before they were sent. While that node led, expiries were up to 2.5 s late, as the guarantees assume. No expired grant allowed. |
| `clock-at-start` | One clock is 2 days ahead while all nodes restart 10 times, and its node leads each time. | Passed, in 54,603 decisions and 1,755 writes. |
| `frozen-readings` | All clocks are right, but nodes read messages that are 8 s old, after a freeze or a cut. | Passed, in 126,397 decisions and 5,131 writes. |

`excuse_after_wrong_clock` and `restore_after_wrong_clock` ran without load, and their controls, which have right clocks, passed. The others had 3 nodes and the seed 7101 or 7104, and the run with 5 nodes had 7102.
The scene of `excuse_after_wrong_clock` was rewritten twice, because `excuse` rightly refused: under load (seed 7104, with no rule broken), when a server held later entries, and then beside an empty disk.

### Disks, and interrupted commands

These ran under load, on an overloaded machine, with seeds from 7101 to 7107. In all but `thawed-leader`, each member had an ext4 file system of its own, and about half of those did not order their data.
A power cut shut the file system down without a flush, so that unsynced bytes and directory entries were really lost. As a control, syncs were made to do nothing for 2 s before a cut, and the checker then found 221 lost writes.
A cut never tears a sector. Each cell gives the decisions and the writes.

| variant | fault | 3 nodes | 5 nodes |
| --- | --- | --- | --- |
| `real-power` | A bare majority acknowledges requests of 2 MB. Power fails everywhere, and again during the recovery. | 161,972 and 4,177: passed | 129,332 and 4,592: passed |
| `failed-syncs` | Syncs fail at random, and the members restart over their dirty pages. Then power fails. | 120,462 and 2,285: passed | 82,884 and 2,784: passed |
| `deaths-at-syncs` | The same, but the members die just before a sync. | 125,330 and 2,429: passed | 143,112 and 3,615: passed |
| `full-disks` | The disks fill up, the members restart while they are full, and room is made. Then power fails. | 99,804 and 2,145: passed | 149,368 and 3,586: passed |
| `hung-then-power` | Disks hang, with the leader frozen or not, and power fails with the syncs pending. | 118,817 and 2,662: passed | 148,459 and 4,351: passed |
| `power-in-repair` | A node with an empty or old disk dies or loses power at random syncs of its repair. Then the leader dies. | 133,425 and 3,506: passed | 224,066 and 8,645: passed |
| `thawed-leader` | A frozen leader wakes beside a node whose disk is empty or from before the freeze, while the rest are dead. | 112,595 and 3,115: passed | 120,852 and 4,371: passed |
| `roster-interrupted` | Power fails while a node is removed, and while it is added again. | 73,344 and 1,685: passed | 65,216 and 2,428: passed |
| `excuse-interrupted` | `excuse --force` is killed, nodes die at syncs, and the dead nodes return. | 114,005 and 3,372: **failed** `Once` | 137,103 and 5,968: passed |
| `skip-interrupted` | An entry crashes every node. Nodes die or lose power during `skip`, and it is repeated. | 42,653 and 1,601: **failed** `Once` | 56,306 and 2,794: **failed** `Once` |
| `restore-interrupted` | A sealed cluster is restored. The command is killed, nodes lose power, and an old disk returns. | 114,960 and 3,752: **failed** `Once` | 79,465 and 4,032: **failed** `Once` and `Precondition` |

None of these lost a write or gave a stale answer. The checker knows only one history, so no check had a token in the last three, and their failures are of two kinds:

- In all 597 failures of `Once`, a retry got the same outcome and position, and applied nothing, but its token named the new history. Promise 7 says "the same token", but that token would now be refused.
- Both failures of `Precondition` are requests that the seal rejected. Their senders were told so, with `not_applied`.

In `excuse-interrupted`, a command that was killed after 0.05 s left one node with a history that had never run, three times. The cluster needed the operator's steps of [nodes.md](../../docs/nodes.md#excusing-a-dead-node), or the dead nodes' return.
The first run of `full-disks` (3 nodes, seed 7105) **failed** to recover, by a fault of the variant: the power cut brought back the file that had filled the disk, whose deletion was not synced. The table has the runs after that was mended.

### Beside a stale founder

These have 3 nodes, and begin with [a forced excuse that stops once one node has founded its history](../bugs/interrupted_excuse_leaves_a_stale_founder.md). The other two go on without that node.

| variant | then | verdict |
| --- | --- | --- |
| `founder-parked` (seed 7104) | An entry parks the other two, and they try again after 30 s. | **Failed**, with 188 lost writes and 3,285 stale answers. That is the known bug. |
| `founder-power` (7103) | Power fails, and one of the two comes back late. | Nothing was lost. The nodes waited until the founder was emptied. |
| `founder-excused` (7103) | Power fails, and one of the two is excused without `--force`. | Nothing was lost. `excuse` refused, and the nodes waited until the founder was emptied. |
| `founder-empty` (7103) | One of the two loses its disk. | **Failed** to recover, and acknowledged nothing more. With the founder's, 2 of 3 disks were bad, so the nodes wait for an operator. |

Five earlier runs did not set their scene. In four (seed 7101) the other two nodes never went on, and only `founder-empty` broke rules, as above.
In `founder-parked` with the seed 7103, the founder was emptied before the parked nodes tried again. That run broke `Recover` while they were parked, and `Inquiry` by listing a name that the model does not know.

## 61b9121c

Somebody who wrote none of the code ran all 19 scenarios once on a release build, with 5 nodes and the seed 316318. The run had 8 cores, beside the project's CI on the other 24.
**Nothing was lost, stale or wrong**, in 3,320,340 decisions and 147,280 writes, under 312 faults. It **failed** in 2 scenarios, both behind [one large request](../bugs/one_request_holds_the_log.md):

| rule | where | worst | answers that showed it |
| --- | --- | --- | --- |
| Expiry | `large` | 1.25 s late, where 1 s is promised | 508 |
| Expiry | `replay` | 1.05 s late | 21 |

No expired grant allowed beyond its bound. The other rules that earlier runs with 5 nodes had broken all held:

| rule | where | this run | limit | an earlier run |
| --- | --- | --- | --- | --- |
| Wait | `large` and `replay` | A small write waited for up to 1.4 and 1.3 s. | 2 s | 4.0 and 3.4 s on d4696d62 |
| Recover | `replay` | The last server answered 1.1 s after the restart amid grants, and 2.3 s after that amid tuples. | 5 s | 5.9 s on d4696d62 |
| Progress | `limping` | The longest time without a write was 2.1 s. | 5 s | 5.8 s on 3b7f26cd |

`offboard` and `mass-expiry` broke nothing. Each figure is of one run, and the machine was less busy than in the runs of 8ff21fac, so the differences may not all be due to the fixes.
The run does not cover the commits after 61b9121c, among them the one that grants a pre-vote only for a later term. It had no wrong clocks, and neither the variants above nor the cases of known bugs were repeated with it.

## The cases of known bugs, on 36e2528f

Somebody who wrote none of the code ran all 164 cases on a release build, once each. They had 8 cores, which they shared with a run of the full CI, and the machine's load was between 8 and 32.
The cases about time ran one after another, and the others 4 at a time. **160 passed, 1 failed, and 3 could not set their scene.**

| kind | cases | passed | failed | could not set their scene |
| --- | --- | --- | --- | --- |
| lost changes | 14 | 14 | 0 | 0 |
| stale answers | 14 | 14 | 0 | 0 |
| security | 18 | 17 | 0 | 1 |
| wrong reports | 27 | 26 | 0 | 1 |
| crashes and hangs | 33 | 32 | 0 | 1 |
| time and recovery | 18 | 17 | 1 | 0 |
| mended earlier | 40 | 40 | 0 | 0 |

- `one_request_holds_the_log` **failed**: a revocation waited 1.4 s, against a limit of 1.2 s. That is [the open bug](../bugs/one_request_holds_the_log.md). Three cases of large requests that passed saw lock-outs wait 1.4, 1.5 and 2.1 s.
- `provider_is_stopped_in_silence` has an operator issue the provider's token, which [only root may now do](../bugs/provider_stops_with_its_issuer.md). A copy passed in which root issues it, and in which the next leaver must be locked out after the operator has left.
- `console_says_offboarded` and `echoed_header_fills_memory` stopped as they did on 414100c4. Their adapted copies passed, the second at 146 and 762 MB.

The two newer cases, `excuse_after_wrong_clock` and `restore_after_wrong_clock`, passed too.

`c_write_dies_of_sigpipe` used a debug build of the C library from c99aca0a, since the release build lacked the feature `admin`. No control was run. As before, the passes of `abandoned_attempt_grants_again` and `long_timeout_grants_again` prove little.

## All 19 scenarios, on 36e2528f

Somebody who wrote none of the code ran them once on a release build, with 3 nodes and the seed 747946. The run had 8 cores, beside the project's CI on the other 24, and the machine's load was between 7 and 13 when it was read.
**Nothing was lost, stale or wrong**, in 3,551,332 decisions and 106,528 writes, under 272 faults. It **failed** in 2 scenarios, both amid [large requests](../bugs/one_request_holds_the_log.md):

| rule | where | worst | answers that showed it |
| --- | --- | --- | --- |
| Expiry | `mass-expiry` | 1.15 s late, where 1 s is promised | 108 |
| Expiry | `replay` | 1.04 s late | 23 |

Every other rule held, so no expired grant allowed beyond its bound, and no small write waited over 2 s while the nodes were steady. `large` and `offboard` broke nothing.
In `mass-expiry`, the worst answers came while the large requests that give the grants were applied, before those grants expired.
On 61b9121c, `large` failed and `mass-expiry` passed, so one pass of such a scenario shows little.

This run covers the fixes to pre-votes and to ordinary moves and roles, which that one lacked. It had no wrong clocks, and the variants above were not repeated with it.

## d33be3b7

Somebody who wrote none of the code made these runs on a release build. **No acknowledged write was lost, and no check was answered stale or wrong.** The variants found 5 faults, of which 2 put a wrong time into the audit trail.
No later commit is covered.

### All 19 scenarios, with 5 nodes

The run had the seed 116652, and 8 cores, beside builds and tests on the other 24. The machine's load was between 39 and 123 when it was read. It judged 3,125,937 decisions and 140,539 writes, under 284 faults.
It **failed** in 3 scenarios, all behind [one large request](../bugs/one_request_holds_the_log.md). Every other rule held.

| rule | where | worst | answers that showed it |
| --- | --- | --- | --- |
| Expiry | `replay` | 1.32 s late, where 1 s is promised | 184 |
| Expiry | `mass-expiry` | 1.22 s late | 55 |
| Expiry | `large` | 1.20 s late | 124 |

### What the variants found

| broken promise | variant | what happened |
| --- | --- | --- |
| `in_force_by` is never early | `clock-and-power`, 5 nodes | After a power cut, 2 nodes booted 12 hours behind. 3 requests from before the cut were dated in force 12 hours before they were sent. The time is that at which the nodes began to run, so one of them had probably not yet heard the others' clocks. |
| the same | `clock-drifts`, 3 nodes | One node was dead, and a follower's clock drifted. As it passed 5 s behind, 3 entries were dated in force 5 s before they were sent. |
| 18: the nodes recover from a power cut unaided | `torn-pages`, 3 and 5 nodes | Power failed while an append of 2 MB was unsynced, and its pages had reached the disks out of order. Most nodes [set their logs aside as damaged](../bugs/torn_group_discards_the_log.md), and all waited for an operator. That happened in 1 of the 6 cuts of each run. [The fix for torn appends](../bugs/torn_append_discards_the_log.md) had named this as its cost. |
| none, but the error is misleading | `restore-interrupted` and `restore-failing-syncs`, 3 nodes | Two new nodes died during their first copy of the log. All then waited for an operator, and a second `restore` [took the first new node for one of the old cluster](../bugs/failed_restore_blames_old_node.md). Emptying all three and restoring again worked. |
| A server is suppressed only after 3 faults | `thawed-leader`, 5 nodes | Servers that had never failed refused as `suppressed`, once a frozen leader woke without a majority. They answered again as soon as a new leader was elected. |

The wrong clocks also delayed expiries, by 8.0 s in `clock-drifts` and 2.3 s in `clock-behind`, both with 3 nodes. That breaks the 1 s of promise 15, but no expired grant allowed beyond its bound.

### The variants

The earlier variants were repeated, except for `torn`, `torn-large`, `hung-disks` and `bad-majority`, whose scripts are gone. These are new, and give each member an ext4 file system of its own:

| variant | fault |
| --- | --- |
| `torn-tails` | Power fails everywhere while a large append is being synced. Each file keeps only the first of its unsynced sectors, and may have grown without the rest. |
| `torn-pages` | The same, but any 30% of the unsynced pages are lost. |
| `torn-roster` | Appends are torn on every member while a node is removed, and while it is added again. |
| `full-roster` | A majority's disks are full during those changes of the roster. Then power fails. |
| `full-in-repair` | An empty or old disk fills up during its repair, and the leader dies. |
| `hung-leaders` | Each leader's disk hangs in turn, and it is cut off or not. The pending syncs then succeed or fail, and the last leader loses power. |
| `restore-failing-syncs` | Syncs fail on all members during a restore and its release. Then power fails. |
| `clock-and-power` | Power fails 6 times. Each time another minority boots 2 days ahead or behind, while grants have a day left. The runs in the table had 12 hours behind, as told below. |

The runs with 3 nodes have the seed 8101, and those with 5 have 8102. Most shared 24 cores with builds, at a load of 60 to 330. Each cell gives the decisions and the writes, and then any verdict but a pass.
Three artefacts of the checker are not counted, as above: an entry that is dated early under a wrong clock but is right by its position, a retry that gets a new history's token, and a request that the seal rejected. Checks that deny a grant with a day left were searched for, and there were none.

| variant | 3 nodes | 5 nodes |
| --- | --- | --- |
| `real-power` | 73,255 and 2,175 | 51,259 and 2,786 |
| `failed-syncs` | 83,684 and 1,860 | 30,179 and 1,572 |
| `deaths-at-syncs` | 82,991 and 1,850 | 27,177 and 1,357 |
| `full-disks` | 112,969 and 2,532 | 109,728 and 3,547 |
| `hung-then-power` | 121,732 and 2,843 | 118,101 and 3,845 |
| `power-in-repair` | 96,794 and 2,994 | 44,763 and 3,064 |
| `thawed-leader` | 135,950 and 3,684 | 139,821 and 5,987: **failed** `Suppress` |
| `roster-interrupted` | 67,354 and 1,562 | 53,653 and 1,828 |
| `excuse-interrupted` | 130,374 and 3,846, with an operator's steps | 73,892 and 4,091 |
| `skip-interrupted` | 34,960 and 1,563 | 53,493 and 3,110 |
| `restore-interrupted` | 147,662 and 4,506, with an operator's steps | 41,410 and 2,629 |
| `founder-parked` | 75,300 and 2,320 | |
| `founder-power` | 48,058 and 1,648 | |
| `founder-excused` | 41,022 and 1,504 | |
| `founder-empty` | 38,408 and 1,374, with a forced excuse | |
| `clocks` | 83,316 and 3,025 | 122,200 and 6,352 |
| `clocks-no-leader` | 60,655 and 1,737 | 46,358 and 2,205 |
| `clocks-far` | 63,148 and 543 | 103,317 and 484 |
| `far` | 79,121 and 581 | 102,134 and 443 |
| `clock-behind` | 82,192 and 2,065: **failed** `Expiry` | 74,756 and 2,689 |
| `clock-drifts` | 81,829 and 2,991: **failed** `InForce` and `Expiry` | 78,678 and 3,478 |
| `clock-at-start` | 98,974 and 2,537 | 97,218 and 3,175 |
| `one-wrong-at-a-time` | 51,909 and 1,854 | 45,169 and 2,273 |
| `frozen-readings` | 121,642 and 5,162 | 109,066 and 7,035 |
| `torn-tails` | 71,336 and 2,093 | 96,126 and 3,438 |
| `torn-pages` | 89,098 and 2,723: **failed** `Recover` | 117,139 and 4,688: **failed** `Recover` |
| `torn-roster` | 63,022 and 1,433 | 65,992 and 2,236 |
| `full-roster` | 78,844 and 1,681 | 80,959 and 2,968 |
| `full-in-repair` | 145,098 and 3,882 | 167,256 and 7,437 |
| `hung-leaders` | 221,050 and 5,171 | 204,030 and 9,156 |
| `restore-failing-syncs` | 105,410 and 2,966 | 93,922 and 3,783 |
| `clock-and-power` | 71,000 and 2,730 | 84,773 and 4,164: **failed** `InForce` |
| the control, whose syncs do nothing | 198 lost writes, as it must have | 194 lost writes |

The cases `excuse_after_wrong_clock` and `restore_after_wrong_clock`, which have no load, passed. The other cases of known bugs were not run.

These variants ran twice, and the table has the second run. A second reader has checked the changes to their scenes, as told below.

| variant | the first run | what changed |
| --- | --- | --- |
| `torn-tails`, `torn-pages` and `torn-roster`, 3 nodes | They passed, but the appends that they tore were only a few sectors long. | Power now fails while a large append is pending. |
| `clock-and-power`, 3 nodes | **Failed** to recover twice. A clock that was 2 days behind made the certificates not yet valid, so the rebooted nodes waited as for a dead one. | That clock was 12 hours behind in the second run. It is now 2 days behind again. |
| `restore-interrupted` and `restore-failing-syncs`, 3 nodes | Neither finished, because of the interrupted restore above. | If that happens, the scene empties the nodes and restores again. |
| `excuse-interrupted` and `founder-empty`, 3 nodes | Both **failed** to recover, and so left no log to judge by. The nodes waited for an operator, as [nodes.md](../../docs/nodes.md#excusing-a-dead-node) says. | The scenes now do what `inforce status` says. |
| `skip-interrupted`, 5 nodes | It did not set its scene, since one node was not parked with the other four. | Nothing, but it ran on 8 cores of its own. |
| `far` and `clocks-far`, 5 nodes | Both **failed** `Wait`, `Lease` and `Expiry`, with only 63 and 80 writes, at a load of about 300. | The same. |
| `clocks`, 5 nodes | **Failed** `Lease` once, with a write of 0.71 s, at that load. | The same. |
| `thawed-leader`, 5 nodes | **Failed** `Suppress`, as the second run did. | The same. |

The second reader compared the scenes with their earlier versions, and read the records of the first runs. **No limit was loosened, and no loss or wrong answer was hidden. One change did remove a failure.**

| change | verdict |
| --- | --- |
| the three `torn` scenes | They are stricter, and the change found a bug. |
| `clock-and-power` | **It was weaker.** The first run showed a real outage: one node that boots with its clock before the start of the certificates keeps a cluster of 3 from recovering. Promise 18 ruled that out, and its assumptions said that clocks need not agree. [It is now fixed](../bugs/clock_before_certificates.md), and the scene is 2 days behind again. With 3 nodes and seed 8101, `d33be3b7` failed it again, and a test build with the fix passed, with 58,076 decisions and 1,978 writes. |
| the two restores | They are as strict about loss, and the failure is reported above. A stuck restore no longer fails the scene, which only counts it. The scene also removed the watermarks, which the runbook does not, but it passes without that too. `restore-interrupted` now also waits for its backup, for up to 20 s more. |
| `excuse-interrupted` and `founder-empty` | They are as strict about loss. The steps are among those that `status` gives, and the documents say that an interrupted forced excuse, or 2 bad disks of 3, may need them. |
| the judge, which the table above leaves out | The second run of `founder-empty` first **failed** `Disk`, 11 times. That rule repeats the breaches of `Once`, and these were retries that got the same position under the new history's token, which `Once` already spares. `Disk` now spares the same ones and no others, and the record passes. |
| the 5 runs on idle cores | Both results are reported. The second runs do not show that load caused the first failures of `Wait`, `Lease` and `Expiry`, though that is likely. |

### `verify` at a quarter of its full size

[The failure of `Wait` with 1,200 servers](fault-test-runs.md#why-verify-failed-at-full-size) needs 32 idle cores to repeat. With 8, this ran twice:
`verify --servers 300 --workers 8 --checks 500000 --round 32 --writes 500 --duration 120s --seed 43375345`. The second run was made to find the cause of the first one's failure. **Both failed `Wait`**, and broke no other rule.

| its files were | answers | acknowledged writes | breaches, of the waits judged | the 8 that the report shows |
| --- | --- | --- | --- | --- |
| on a disk that builds shared | 92 million | 76,236 | 523 of 43,175 | 0.6 to 1.7 s, within 3 s of the end of a frozen majority, while the disk stalled again and again |
| in memory | 85 million | 71,918 | 239 of 41,340 | 0.4 to 0.6 s, within 1 s of the nodes' return after all were killed |

The administrator goes on making up writes during an outage. In those two windows, the nodes were still working through backlogs that had reached 2,000 and 2,400 open attempts, while `Wait` allows a write only 250 ms for itself.
The failure at full size came at the same point of this seed's faults as the second one, so a backlog may have had a part in it too. These runs do not show that, since they had the full rate of writes on a quarter of the cores.

## 0207d7b7

Somebody who wrote none of the code made these runs on a release build, once each. The scenarios had 8 cores and the cases 8 others, at the same time. Builds and tests shared those cores at times, and the machine's load was between 18 and 75.
They do not cover the later fixes to releases (8834a2f2), to the first lease (d6437cbc) and to asking a node that is starting (e1f79b6a), or any after those. The variants were not repeated, so nothing here had a wrong clock or a torn write under load.

### All 19 scenarios, with 3 nodes

The run had the seed 218494, and **broke no rule**, in 3,402,297 decisions and 107,215 writes, under 273 faults. Nothing was lost, stale or wrong, and all 6,423 expiries that were judged kept their 1 s.
That does not close [the bug of one large request](../bugs/one_request_holds_the_log.md). It is one run with 3 nodes, and with 5 an expiry had just been 1.49 s late.

### The cases of known bugs

The cases about time ran one after another, and the others 4 at a time. **Of the 164, 161 passed, none failed, and 3 could not set their scene.**

| kind | cases | passed | failed | could not set their scene |
| --- | --- | --- | --- | --- |
| lost changes | 14 | 14 | 0 | 0 |
| stale answers | 14 | 14 | 0 | 0 |
| security | 18 | 17 | 0 | 1 |
| wrong reports | 27 | 26 | 0 | 1 |
| crashes and hangs | 33 | 32 | 0 | 1 |
| time and recovery | 18 | 18 | 0 | 0 |
| mended earlier | 40 | 40 | 0 | 0 |

- `provider_is_stopped_in_silence`, `console_says_offboarded` and `echoed_header_fills_memory` stopped as they did on 36e2528f. The same adapted copies passed, the last at 147 and 767 MB.
- In `one_request_holds_the_log`, a revocation waited 1.0 s, against a limit of 1.2 s. In the other cases of large requests, lock-outs waited up to 1.3 s.
- `excuse_after_wrong_clock` and `restore_after_wrong_clock` passed too.

The native libraries for C, Go and Java were older than the binary: they were release builds of d33be3b7, and `c_write_dies_of_sigpipe` used a later debug build. So those cases say nothing of later changes to the libraries.
No control was run. As before, the passes of `abandoned_attempt_grants_again` and `long_timeout_grants_again` prove little.

## c3176e68

Somebody who wrote none of the code made these runs on a release build, once each. **No acknowledged write was lost.** The only stale answers were those of [a bug that was known](../bugs/new_node_is_asked_late.md), which a new variant showed on real processes.
The scenarios and the variants had 8 cores, beside builds and tests on the other 24, and the machine's load was between 23 and 101 when it was read. No later commit is covered, except as the last section says.

### All 19 scenarios, with 5 nodes

The run had the seed 244999, and **broke no rule**, in 3,535,399 decisions and 170,759 writes, under 293 faults. All 6,187 expiries that were judged kept their 1 s.
It is the first run with 5 nodes to pass, but it is one run, and does not close [the bug of one large request](../bugs/one_request_holds_the_log.md).

### The variants

All ran with 3 nodes and the seed 497082, 4 at a time. With 5 nodes and the seed 898884, only those 4 ran that had shown a finding on d33be3b7, other than the restores. No scene was changed.
**The early times in `in_force_by`, the outage after torn pages and the needless suppression did not come back.** The first was racy, so its passes prove less than its tests do.

Each cell gives the decisions and the writes, and then any verdict but a pass. The three artefacts of the checker are not counted, as above.

| variant | 3 nodes | 5 nodes |
| --- | --- | --- |
| `failed-syncs` | 164,755 and 3,220 | |
| `real-power` | 159,406 and 4,127 | |
| `deaths-at-syncs` | 185,738 and 3,721 | |
| `power-in-repair` | 221,785 and 6,536 | |
| `skip-interrupted` | 63,101 and 2,547 | |
| `excuse-interrupted` | 112,221 and 3,951 | |
| `hung-then-power` | 202,036 and 4,571 | |
| `clocks` | 131,959 and 4,794 | |
| `clocks-no-leader` | 94,801 and 2,686 | |
| `restore-interrupted` | 165,993 and 5,561: **failed** `Prefix` and `Together`, by a fault of the checker | |
| `clocks-far` | 110,398 and 672 | |
| `far` | 112,281 and 805 | |
| `one-wrong-at-a-time` | 78,108 and 2,871 | |
| `clock-behind` | 118,012 and 3,191: **failed** `Expiry` | |
| `frozen-readings` | 175,309 and 7,846 | |
| `founder-empty` | 53,999 and 1,923, with an operator's steps | |
| `founder-power` | 57,260 and 2,036, with an operator's steps | |
| `founder-parked` | 95,125 and 2,886, with an operator's steps | |
| `founder-excused` | 54,651 and 2,057, with an operator's steps | |
| `clock-at-start` | 119,124 and 3,505 | |
| `roster-interrupted` | 92,404 and 2,133 | |
| `full-disks` | 143,798 and 3,300 | |
| `clock-drifts` | 104,292 and 3,924: **failed** `Expiry` | 85,747 and 4,359: **failed** `Expiry` |
| `thawed-leader` | 168,220 and 4,846 | 132,052 and 6,324 |
| `torn-roster` | 101,919 and 2,041 | |
| `torn-tails` | 179,258 and 4,781 | |
| `full-roster` | 98,056 and 1,883 | |
| `torn-pages` | 163,233 and 4,469 | 125,235 and 4,962 |
| `clock-and-power` | 108,824 and 3,566 | 88,339 and 5,017 |
| `full-in-repair` | 174,809 and 5,287 | |
| `hung-leaders` | 225,278 and 6,957 | |
| `restore-failing-syncs` | 155,559 and 4,196 | |
| the control, whose syncs do nothing | 315 lost writes, as it must have | |

The cases `excuse_after_wrong_clock` and `restore_after_wrong_clock` passed.

**Wrong clocks still delay expiries**, which breaks the 1 s of promise 15. They were up to 8.05 s late in `clock-drifts` with 3 nodes, and 1.23 s late both there with 5 and in `clock-behind`. In each case a minority was dead and one running clock was slow.
No expired grant allowed beyond its bound. [The limits](../../docs/limits.md#failures) say why an expiry waits for the earlier of two clocks.

**The failure of `restore-interrupted` is the checker's**, which knows only one history. In 14 checks, servers answered from position 5239 against the model. The sealed cluster had logged its rejections up to that position, but the archive ended at 5234, so the restored cluster used 5239 again, for a write.
Those answers came 2.8 s before that write and before the restore began, and the one that has a token names the old history.
The judge now holds an answer that ended before a restore, from past the archive's end, to the sealed state, and caps the old nodes' `in_force` there too. The same record then passes, with 570 such answers. The variant was not run again on this commit, and [a second reader has checked that change](#the-changed-judge).

### Old nodes that feed servers during a founding

In the new variant `old-feed`, a minority of the old machines is replaced by empty ones with the same names and addresses. Most old nodes run on and feed 6 servers, each of which can reach a new node from before the command begins.
A restore or `init --force` then founds a new cluster. One client keeps sending it a revocation and a grant during the command, and another sends its own afterwards. A check is stale if it begins after such a write was acknowledged, and contradicts it.
Each cell gives how long stale answers went on, with `init --force` and then with a restore. The runs on c3176e68 shared their cores with builds.

| what the servers see of the replaced machines | c3176e68, 3 nodes (seed 429450) | c3176e68, 5 nodes (552104) | with the fix, 5 nodes (941544) |
| --- | --- | --- | --- |
| The process is killed, and the new one starts 3 s before the command. | **0.39 and 0.34 s** | **0.13 and 0.18 s** | none |
| The same, but the command begins as the new nodes start. | none, and **0.04 s** | none, and **0.15 s** | none |
| The machine vanishes without a word, and its successor is there at once. | **3.56 and 0.50 s** | **2.41 and 0.80 s** | none |
| The machine is silent for 14 s, and its successor's network comes up just before the command. | **0.81 and 0.48 s** | **0.41 and 0.22 s** | none |
| The new nodes that servers reach take 300 ms for each sync. | **1.65 and 1.38 s** | **1.57 and 1.85 s** | none |
| The machine vanishes, and the other old nodes are frozen until about the time of the command. | **0.32 and 0.20 s** | none, and **0.14 s** | none |
| As in the first row, but servers reach most of a smaller new cluster. | none, and **0.34 s** | **0.10 and 0.04 s** | none |
| As in the third row, with that smaller cluster. | **2.32 and 2.35 s** | **3.09 and 1.16 s** | none |
| A control, in which the old nodes are stopped. | none | none | none |

Two shorter runs on c3176e68, with 3 nodes, **failed** too. The first (seed 687517) had the first and third rows, which gave stale answers for up to 3.17 s, and the control, which passed.
After the full runs, the scene of a vanished machine was made stricter, by spreading the servers' idle links over their 10 s. All 4 such cases then gave stale answers, for 3.03 to 4.25 s (seed 182518). The last column has that stricter scene.

### A test build with the founding wait

These ran on an unoptimised build that had the fix of that bug, as of about eca12407.

- All 18 cases of `old-feed` passed, as the table shows. The servers' last answer from the old state came at least 9.8 s before the new cluster's first acknowledgement. A forced `init` took 10.4 s or more, and a restore 12.4 s or more.
- With 3 nodes and the seed 966639, `restore-interrupted` passed in 180,024 decisions and 5,577 writes, and `restore-failing-syncs` in 174,887 and 4,483. Both had the changed judge. In the first, one interrupted restore needed the runbook's step of emptying the nodes.
- Of the cases of known bugs, 13 that use a restore or a forced `init` ran, and passed. So did the scenario `roster` (3 nodes, seed 286450).

On c3176e68, only 9 cases of known bugs ran, to try the script that starts them. Of those, 6 passed, one of them once its Java library had been put where it looks. `provider_is_stopped_in_silence` and `console_says_offboarded` set no scene, as before, and their adapted copies passed.
`c_write_dies_of_sigpipe` set none, since the library lacked the feature `admin`.

## The last builds

Somebody who wrote none of the code, and none of the checks, made these runs on release builds. Each ran once, with a new seed, except where this says otherwise. **No acknowledged write was lost, and no answer came from before one.**
Some rules about time broke. Under slow links or a slow clock, a grant that had only just expired when it was written also allowed for up to 0.5 s after its expiry.

There were three builds, f4f455ac, 2a74e9a9 and 61e2365a, in that order. No later commit is covered, such as 284cb9bb, which changes the advice that a waiting node gives.

### The 19 scenarios

Each run had 8 cores of its own. The full CI, the simulation or the other runs here had the other 24, and the machine's load was between 32 and 95 when it was read.

| commit | nodes | seed | scenarios | decisions | acknowledged writes | faults | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2a74e9a9 | 3 | 581501 | 19 | 3,606,570 | 112,082 | 266 | passed |
| 61e2365a | 3 | 445264 | 15 | 2,953,726 | 89,648 | 253 | passed |
| 61e2365a | 3 | 445264 | 5 | 540,618 | 18,837 | 14 | passed |
| 61e2365a | 5 | 488111 | 19 | 3,213,569 | 147,209 | 305 | **failed** `Expiry` in `large` |

The second run began too late to finish, so the third ran its last 5 scenarios beside it, on other cores. The second was stopped during `pauses`, which has no verdict there. Together they cover all 19.
With 5 nodes, expiries were up to 1.06 s late, where 1 s is promised. That is [the bug of one large request](../bugs/one_request_holds_the_log.md).

### The changed judge

That reader checked the change that is described under c3176e68. **It is sound, and as strict about loss, stale answers and wrong ones.** It excuses no answer: it only names the state that an answer must equal.
On the same record, the earlier judge fails the 14 checks and the changed one passes. The 570 answers that it moves were at most 5 positions past an archive's end, and ended at least 0.7 s before the restore's entry. No write was acknowledged past an archive's end.
Five faults were then planted in that record, one at a time, and the changed judge caught each.

| planted fault | rules that caught it |
| --- | --- |
| One of the moved answers is reversed. | `Prefix` and `Together` |
| One of them comes from 600 positions before the archive's end. | `Fresh`, `InForce`, `Prefix` and `Together` |
| An answer comes from the sealed state after the restored cluster has acknowledged writes. | `Fresh` and `InForce` |
| The old cluster acknowledges a write past the archive's end. | `Durable`, `Fresh`, `Export` and `Inquiry` |
| An old node says, 10 s before the restore, that a position past the archive's end is in force. | `InForce` |

It no longer sees a server go back among the positions past an archive's end, which all have one state. It trusts the date of the restore's entry, which is right in the two variants that restore.

### The variants

All ran 4 at a time. On f4f455ac they had 8 cores, beside the full CI and the cases of known bugs on the other 24. On 61e2365a they **shared their cores**, 16 with 3 nodes and 8 with 5, with the simulation at idle priority, and in part with the full CI, `old-feed` and those cases.
Each cell gives the decisions and the writes, and then any verdict but a pass. The four beside a stale founder run only with 3 nodes.

| variant | f4f455ac, 5 nodes (seed 678463) | 61e2365a, 3 nodes (849984) | 61e2365a, 5 nodes (114287) |
| --- | --- | --- | --- |
| `failed-syncs` | 107,503 and 2,999 | 147,751 and 2,784 | 58,875 and 2,197 |
| `deaths-at-syncs` | 136,189 and 3,753 | 162,724 and 3,147 | 73,962 and 2,520 |
| `real-power` | 122,005 and 4,535 | 162,585 and 3,913 | 73,604 and 3,075 |
| `power-in-repair` | 198,874 and 9,653 | 183,809 and 5,341 | 126,123 and 6,333 |
| `skip-interrupted` | 54,484 and 3,332 | 63,326 and 2,421 | 36,467 and 2,290 |
| `excuse-interrupted` | 127,123 and 6,238, with an operator's steps | 86,712 and 3,067, with an operator's steps | 56,838 and 3,175 |
| `hung-then-power` | 186,945 and 6,506 | 191,184 and 4,056 | 134,501 and 4,259 |
| `clocks` | 121,623 and 7,150 | 125,959 and 4,325 | 92,869 and 4,952 |
| `clocks-no-leader` | 82,417 and 3,764 | 89,648 and 2,533 | 65,968 and 2,790 |
| `restore-interrupted` | 130,705 and 6,083, with an operator's steps | 153,044 and 4,729 | 99,503 and 4,819 |
| `clocks-far` | 104,592 and 511: **failed** `Expiry` and `Wait` | 99,936 and 589 | 101,046 and 422: **failed** `Receipt`, `Prefix`, `Together`, `Export`, `Early`, `Expiry`, `Available` and `Wait` |
| `far` | 105,730 and 721: **failed** `Receipt`, `Early`, `Expiry`, `Wait` and `Lease` | 101,608 and 561 | 94,702 and 337: **failed** `Receipt`, `Early`, `Expiry`, `Available` and `Wait` |
| `one-wrong-at-a-time` | 70,999 and 4,002 | 61,771 and 2,218 | 46,568 and 2,386 |
| `clock-behind` | 99,056 and 3,937 | 99,075 and 2,487: **failed** `Expiry` | 77,678 and 2,894: **failed** `Expiry` |
| `frozen-readings` | 138,542 and 10,645 | 145,994 and 6,373 | 117,807 and 8,411 |
| `clock-drifts` | 95,023 and 5,437: **failed** `Receipt`, `Prefix` and `Expiry` | 94,538 and 3,397: **failed** `Expiry` | 78,265 and 4,087: **failed** `Prefix`, `Together`, `Receipt`, `Expiry` and `Available` |
| `clock-at-start` | 109,003 and 5,047 | 111,969 and 3,112 | 89,398 and 3,912 |
| `roster-interrupted` | 79,927 and 2,746 | 93,506 and 2,068 | 73,188 and 2,387 |
| `full-disks` | 122,363 and 4,022 | 135,063 and 3,063 | 133,208 and 4,365 |
| `thawed-leader` | 144,956 and 6,920 | 156,134 and 4,451 | 121,805 and 5,572 |
| `torn-tails` | 146,829 and 5,015 | 152,530 and 4,006 | 108,275 and 4,072 |
| `torn-roster` | 89,784 and 2,703 | 90,595 and 1,931 | 70,190 and 2,399 |
| `full-roster` | 96,705 and 2,959 | 92,149 and 1,927 | 77,690 and 2,602 |
| `torn-pages` | 138,735 and 5,206 | 144,594 and 3,656 | 106,721 and 4,086 |
| `full-in-repair` | 202,862 and 9,665 | 156,325 and 4,740 | 142,017 and 7,036 |
| `hung-leaders` | 252,891 and 11,556 | 206,067 and 6,468 | 133,248 and 7,398 |
| `clock-and-power` | 81,625 and 4,876 | 98,533 and 3,432 | 65,354 and 4,235 |
| `restore-failing-syncs` | 149,000 and 5,963, with an operator's steps | 153,537 and 4,311, with an operator's steps | 101,787 and 4,865, with an operator's steps |
| `founder-empty` | | 47,140 and 1,673, with an operator's steps | |
| `founder-power` | | 48,699 and 1,641, with an operator's steps | |
| `founder-excused` | | 49,800 and 1,779, with an operator's steps | |
| `founder-parked` | | 87,523 and 2,472, with an operator's steps | |
| the control, whose syncs do nothing | 499 lost writes, as it must have | 284 lost writes, as it must have | 298 lost writes, as it must have |

**Five runs with 5 nodes failed rules about answers, all for one reason.** In each, exactly one request carried a grant or tuple whose expiry had just passed by the entry's date. The model takes that for a revocation, as the documents of 9aaba77 did.
Since [a fix for wrong clocks](../bugs/skew_of_two_ends_grants_early.md), the nodes go by the time that a majority's clocks are known to have reached, which slow links or a slow clock hold back. So they made the grant, and said so in the receipt.

| run | the expiry was before the entry's date by | checks that allowed by it | the last of them, after the expiry |
| --- | --- | --- | --- |
| `far`, f4f455ac | 119 ms | 0 | |
| `clock-drifts`, f4f455ac | 35 ms | 2 | 0.27 s |
| `far`, 61e2365a | 83 ms | 0 | |
| `clocks-far`, 61e2365a | 57 ms | 4 | 0.50 s |
| `clock-drifts`, 61e2365a | 142 ms | 8 | 0.21 s |

That is within the 1 s of promise 15, but it is not what the older sentence said. With that one entry of each record dated just before the expiry, only `Expiry`, `Wait` and `Lease` still fail, all for lateness. The judge was not changed, and the five runs count as failed.

**Wrong clocks still delay expiries**, as under c3176e68. They were 8.02 to 8.05 s late in all three runs of `clock-drifts`. In `clock-behind` on 61e2365a, they were 1.45 s late with 3 nodes, and 2.15 s with 5.

**Writes were slow in `far` and `clocks-far` with 5 nodes, and the cause is not proven.** On f4f455ac they waited for up to 4.33 and 4.08 s, and expiries were up to 3.57 and 1.66 s late. On 61e2365a they waited for up to 3.65 and 2.17 s, and in `far` an expiry was 1.52 s late.
In 3 of those 4 runs, nodes kept dialling others, and got no connection within 2 s.
One Python process relays all the nodes' links in these scenes. To find out whether the code had become slower, both ran again with the seed 678463, on c3176e68 and on 2a74e9a9, side by side on 8 cores, with a relay that reports its own delays.
None of those 4 runs broke a rule, or had such a dial. The relay was itself up to 1.8 s late with c3176e68, and 3.6 s with 2a74e9a9, to which the reporting adds. So the relay is the likely cause, but these passes do not cancel the failures.

| variant, with 5 nodes | c3176e68 | 2a74e9a9 |
| --- | --- | --- |
| `far` | 107,945 and 577 | 111,738 and 390 |
| `clocks-far` | 107,612 and 540 | 110,264 and 434 |

### Restores, and old nodes that feed servers

A restore now listens for 4 s longer before it founds, so the scene of `restore-interrupted` mostly kills the command too early. Its passes above therefore prove less than they did.
A copy of the two restore variants kills it 4 s later, and allows a whole restore 14 s more. The copy was made before either variant had a verdict on these builds, and has the same rules and limits. Nobody else has checked it.
It ran on 2a74e9a9, on the cores of the full CI, and passed. The steps are the runbook's emptying of the new nodes after a restore that failed, which 6 of these 12 restores needed.

| copy | 3 nodes (seed 117866) | 5 nodes (137197) |
| --- | --- | --- |
| `restore-interrupted` | 171,036 and 5,242, with an operator's steps | 166,197 and 7,918, with an operator's steps |
| `restore-failing-syncs` | 165,315 and 3,950, with an operator's steps | 173,728 and 7,255 |

**All 18 cases of `old-feed` passed on 61e2365a, with 3 nodes and with 5** (seeds 544718 and 592761), in 335,733 and 269,710 decisions. They shared their cores with the variants, and in part with the full CI.
The last answer from the old state came at least 9.7 s before the new cluster's first acknowledgement. A forced `init` took 14.3 s or more, and a restore 16.4 s or more.

### The cases of known bugs

The 146 cases that are not about time ran on f4f455ac, 4 at a time, on the 24 cores that the full CI was using. The native libraries were of the same build. **Of those, 143 passed, none failed, and 3 could not set their scene.**
The 3 are `provider_is_stopped_in_silence`, `console_says_offboarded` and `echoed_header_fills_memory`, as before. Their adapted copies passed, the last at 147 and 769 MB. So did `excuse_after_wrong_clock` and `restore_after_wrong_clock`.
No case lost its scene to the longer `init`. As before, the passes of `abandoned_attempt_grants_again` and `long_timeout_grants_again` prove little.

All 164 then ran on 61e2365a, with its own libraries. The 18 about time ran one after another, and the others beside them, 6 at a time. They shared 16 cores, and later 8, with the variants, `old-feed` and the simulation.
**Of the 164, 158 passed, 3 failed, and 3 could not set their scene.** Two of those are `provider_is_stopped_in_silence` and `console_says_offboarded`. All 3 adapted copies passed, and so did the two cases of wrong clocks.
The cases about time pin their nodes to 4 cores, which the other runs were using too. So the other 4 cases ran once more, one after another, on 8 cores of their own, while the machine's load was about 70.

| case | on shared cores | on cores of its own |
| --- | --- | --- |
| `large_requests_starve_servers` | **Failed.** Healthy servers refused 230 of 13,281 checks, for up to 2.1 s on end, and lock-outs waited 3.7 s. | It passed, with none of 7,510 refused, and waits of 1.3 s. |
| `offboarding_many_holds_the_log` | **Failed.** A revocation waited 1.9 s, against a limit of 1.2 s. | It passed, at 0.8 s. |
| `one_request_holds_the_log` | **Failed.** A revocation waited 1.6 s, against the same limit. | It passed, at 1.1 s. |
| `interrupted_starts_slow_replay` | It was stopped after its 120 s, with no verdict. | It passed, in 47 s. |

The failures show what [one large request](../bugs/one_request_holds_the_log.md) costs on a busy machine, and the second runs do not cancel them. `large_requests_queue_up` passed on the shared cores, although lock-outs waited 3.1 s behind one large request.

## Towards 0.2.0: cbe374d8 and 92f9c68d

Somebody who wrote none of the code made these runs. The machine was a KVM guest with no host clock, so default members went by `--clock none`. Builds and other tests shared its 32 cores.
The scenarios and the cases of known bugs used release builds, and **gave no stale or wrong answer, and lost no write.** They found two bugs in paused nodes, both now mended.
**The soak did not pass.** It ran only on an overloaded machine, and one of its runs had 8 stale answers from replaced nodes.

### What changed in the checks

A `leave` that would lift a lock-out is now refused, on purpose. The judge took such a refusal for a wrong `Precondition`, in 11 of the first 14 runs. A copy of it now models that safeguard, with a new rule: a request that lifts a lock-out must not apply, and no other may be refused as one.
The first version of that rule wrongly failed `mixed` with 5 nodes, as it did not count a suspension in the same request. The 11 records pass with the copy, which also judged the later runs. It catches all 30 doctored records of the self-test, and its new rule fails cc27b581, as it must. No limit changed, and nobody else has checked it.

`unknown_outcome_is_retried` no longer sets its scene by default: a guest's leader asks its peers for the time before it proposes, so a write beside frozen followers is never proposed. It passed with `--clock steady`.
Two attempts to freeze the followers amid many writes set no scene either. A copy that hangs their disks, and freezes them 1 s later, passed on both builds.

### The scenarios

| commit | clock | nodes | seed | load | scenarios | decisions | acknowledged writes | faults | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cbe374d8 | `none` | 3 | 410803 | 95 to 170 | 19 | 2,785,190 | 90,605 | 270 | **failed** `Expiry` in 2 |
| cbe374d8 | `none` | 5 | 410805 | 95 to 170 | 19 | 2,729,450 | 125,672 | 291 | **failed** `Expiry` in 4, and `Wait` in 1 of those |
| cbe374d8 | `steady` | 3 | 410813 | 137 to 390 | 5 | 814,744 | 20,900 | 147 | passed; the other 14 were stopped or never begun, to free the machine |
| 92f9c68d | `none` | 3 | 520613 | 6 to 53 | 5 | 1,035,466 | 25,534 | 126 | passed |
| 92f9c68d | `none` | 5 | 520615 | 10 to 51 | 5 | 613,462 | 31,026 | 155 | passed |

The runs with `steady` were `mixed`, `chaos`, `overdue`, `amnesia` and `power-cut`. Those of 92f9c68d had only 4 cores: `mixed`, `amnesia`, `overdue`, `flapping` and `fleet` with 3 nodes, and `mixed`, `chaos`, `power-cut`, `roster` and `no-leader` with 5. They include none of the scenarios that had failed.

All the failures came behind requests of 250,000 changes. `Expiry` gives a server 1 s to drop an expired grant, and `Wait` gives a write 2 s. `Overdue`, which forbids an allow by such a grant, held throughout.
The last two columns ran side by side, at a load of 187 to 361, except for the first row, which ran at 130. The pairs for `large` and `offboard` were cut short.

| scenario | nodes | cbe374d8 | cbe374d8 again | cc27b581 |
| --- | --- | --- | --- | --- |
| `mass-expiry` | 3 | 1.16 s | | no rule about time broke |
| `mass-expiry` | 5 | 1.26 s | 1.48 s | passed, but its last 250,000 tuples arrived after their expiry |
| `offboard` | 5 | 1.09 s | | |
| `large` | 3 | 1.04 s | | |
| `large` | 5 | 1.02 s | | |
| `replay` | 5 | 1.36 s, and a wait of 2.23 s | 1.56 s, and 2.55 s | 1.69 s, and 2.66 s |

So the load explains `replay`. **`mass-expiry` may have become slower**, which only a quiet machine can settle.

### The known bugs

All 200 cases ran on cbe374d8, at a load of 93 to 180. At the first attempt 191 passed, 2 failed, and 7 set no scene.

| case | first run | later runs |
| --- | --- | --- |
| `server_at_85_ms_refuses` | **Failed**, with 1,130 of 1,153 checks refused. That bug is open. | |
| `one_request_holds_the_log` | **Failed**, at 1.4 s against 1.2 s. | Taken in turn at a load of 160 to 375, it **failed** at 2.0, 1.6 and 1.6 s, and cc27b581 at 1.7, 1.5 and 1.6 s. |
| 4 cases of the C, Go and Java libraries | Those were not built yet. | They passed. |
| `mass_expiry_is_late` | Its grants were not in place in time. | It passed, as did cc27b581. |
| `unknown_outcome_is_retried` | See above. | |
| `reverted_node_forgets_revocation` | No leader took a write after the snapshot. | It passed. |

That last case led to a new one. Under QEMU, it pauses a node for 2 s, waits until all 3 say that they are ready, and stops another. It **failed in 2 of 11 runs**, which showed two bugs. d85fe58e mends both.

- The paused node died instead of starting again. The one run that recorded its exit status had SIGPIPE. Rust's `Command::exec` restores that signal's default action before it replaces the process, while other threads still write to sockets.
- In one of those runs, `/readyz` gave 200 just after the pause, although the node was about to start again.

On 92f9c68d, 65 cases ran on 4 cores beside the scenarios: all those of stale answers, lost changes and inputs, and all the others that fail on cc27b581. Of those, 63 passed, and none failed.
`unknown_outcome_is_retried` set no scene, as above. Nor did `server_at_85_ms_refuses`, on those busy cores. On idle ones it **failed** again, with 1,130 of 1,156 checks refused. The new case passed in all 12 runs, which is little evidence against a bug that showed in 2 of 11.

### The soak

It ran on cbe374d8, with the seed 3893450973, at a load of 160 to 390, much of which came from these checks. **All 7 runs of `verify` that ended failed.** Each broke `Evidence`, mostly because so starved a machine owed no answers.
`verify-long` and `verify-fixed` were stopped. `properties`, `openapi` and `openfga` were stopped while they were being built, and `simulation` was not begun. No stage ran on 92f9c68d.

| stage | other broken rules |
| --- | --- |
| `verify-absences`, `verify-private-fixed`, `verify-adaptive` | `Wait`: 820, 1,381 and 1,437 times |
| `verify-private` | `Wait` 14 times, and `Progress` 6 times: replacing the leader timed out, while nodes got no connection within 2 s |
| `verify-no-clock` | `Wait` 5 times, and `Available` 39 times |
| `verify-restores` | none |
| `verify-restores-5` | **`Fresh`, 8 times** |

Those 8 answers were stale. The scene restores one backup twice, cuts one server off from both new clusters beforehand, and then starts the replaced nodes again. That breaks [the assumption about old nodes](../../docs/guarantees.md#assumed), so the checker excuses that server for 10 s, in which the old nodes should hear of the restore.
Here the servers' handshakes, which pass through the harness, kept timing out. The old nodes heard only after about 10.6 s, and the server answered from them for 0.15 s just before. So those 10 s are the test's allowance, and no bound that the product keeps. The run counts as failed.

On 8d965878 and a quiet machine, `cargo xtask soak verify` passed all 9 stages in 423 s, and the 28 cases that fail on cc27b581, but for the distant server, passed. The code's author ran those, so they are no independent check.

## Relays, stages and filters: 02915c75 and 39c7e661

Somebody who wrote none of the code made these runs, on release builds, beside other builds and tests on the same 32 cores. The three runs of 68bf9924 used a debug build, to try the checker.
**No write was lost, and no answer was stale or wrong**, in 35 runs with 5,636,197 decisions, 199,367 acknowledged writes and 616 faults. No small write waited over 2 s under steady nodes, and no expiry was over 1 s late, even behind requests of 250,000 changes.

| finding | what happened | since then |
| --- | --- | --- |
| Promise 16 is broken while the nodes are all cut off from each other. | Servers without a site's relays refused for all 7 s of the cut, in `no-leader` and `overdue`. cc27b581 passed both. | It is [a known issue](../../README.md#known-issues). |
| Promise 5 was broken by one slow server. | With one line of 600 kB a second beside 3 quick ones, a request of 10 MB took 17.2 s on 39c7e661, and 20,000 revocations behind it 16.2 s. With the slow server alone, they took 16.5 and 15.7 s, against 2.6 and 1.4 s on cc27b581. With no slow line, 39c7e661 took 3.0 and 2.0 s. The load was about 250. | 5002ce06 bounds the pacing. |
| A staged request makes a grant whose expiry passes while it is staged. | The documents say that such a grant acts as a revocation. Instead an expiry ended it, about 5 ms later in the 7 cases that were traced. No check or filter allowed by one. | |

### What the checker gained

| addition | does |
| --- | --- |
| sites | Any scenario can have 2 sites of 2 separate relays. A relay's fault excuses no refusal, and `Lease` allows a relay's lease only while one is failing. |
| `site-relays`, `site-losses`, `site-storm` | One relay at a time is killed, stopped, frozen or cut off. A site is cut off, loses both relays, or has them thaw inside a cut. Nodes, relays and servers fail side by side. |
| `staged`, `staged-faults` | Requests of 5,000 to 40,000 changes, with preconditions, lost replies and dry runs, write the facts that small writes keep changing. The second adds elections, bad disks and a power cut. |
| `keys` | Every node loses its disk in turn amid snapshots, and then the power fails. Every scenario now ends by sending up to 150 old ids again for each node. |
| filters | Three servers are asked for plans, for grants and under a model, with and without columns. Each filter is judged as the checks that it implies. |
| `Safeguard` | A request that lifts a lock-out must not apply, and no other may be refused as one. |

It catches all 31 doctored records of its self-test. No limit changed, and nobody else has checked these additions. The judge changed twice after a failure, and the three records pass when judged again:

- `Safeguard` wrongly took a `join` and a `leave` in one request for a lifted lock-out, although the subject was locked out at no position.
- `Expiry` took the end of a grant that was made after its expiry for an early one. That is the third finding, which the judge now reports apart. It showed in all 4 runs of `staged` and `staged-faults`.

### The scenarios

| commit | scenario | nodes | sites | clock | seed | load | decisions | writes | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 68bf9924 | `brief` | 3 | 2 | `steady` | 55552 | 90 to 92 | 46,092 | 1,362 | passed |
| 68bf9924 | `staged` | 3 | 0 | `steady` | 142859 | 90 to 147 | 98,925 | 2,089 | **failed** `Expiry` |
| 68bf9924 | `site-relays` | 3 | 2 | `steady` | 110163 | 94 to 132 | 232,468 | 4,581 | passed |
| 02915c75 | `staged-faults` | 3 | 0 | `none` | 197041 | 78 to 85 | 148,878 | 3,822 | passed |
| 02915c75 | `site-losses` | 5 | 2 | `steady` | 258981 | 75 to 85 | 283,624 | 9,906 | passed |
| 02915c75 | `keys` | 3 | 0 | `none` | 290044 | 75 to 101 | 91,895 | 2,705 | passed |
| 02915c75 | `site-storm` | 3 | 2 | `none` | 184051 | 96 to 101 | 198,183 | 4,104 | passed |
| 02915c75 | `chaos` | 5 | 2 | `steady` | 298311 | 87 to 96 | 167,229 | 4,892 | passed |
| 02915c75 | `large` | 5 | 0 | `none` | 165701 | 87 to 146 | 178,019 | 7,892 | passed |
| 02915c75 | `no-leader` | 3 | 0 | `steady` | 153432 | 87 to 122 | 50,802 | 1,806 | **failed** `Available` |
| 02915c75 | `mixed` | 3 | 0 | `steady` | 35013 | 87 to 143 | 396,083 | 8,396 | passed |
| 02915c75 | `no-leader` | 5 | 2 | `none` | 274921 | 122 to 141 | 53,444 | 2,576 | **failed** `Available` |
| 02915c75 | `amnesia` | 5 | 0 | `none` | 88234 | 141 to 312 | 100,664 | 5,449 | **failed** `Safeguard` |
| 02915c75 | `power-cut` | 3 | 2 | `steady` | 301866 | 143 to 320 | 97,981 | 3,019 | passed |
| 02915c75 | `site-losses` | 3 | 2 | `none` | 35960 | 146 to 300 | 214,825 | 5,886 | **failed** `Safeguard` |
| 02915c75 | `staged-faults` | 5 | 2 | `steady` | 260580 | 261 to 312 | 165,852 | 6,298 | passed |
| 02915c75 | `replay` | 3 | 0 | `steady` | 110762 | 254 to 320 | 139,084 | 3,942 | passed |
| 02915c75 | `offboard` | 5 | 0 | `steady` | 184746 | 230 to 300 | 274,245 | 11,866 | passed |
| 02915c75 | `mass-expiry` | 3 | 0 | `none` | 183625 | 261 to 262 | 64,065 | 2,292 | passed |
| 02915c75 | `flapping` | 5 | 0 | `steady` | 324246 | 241 to 254 | 201,502 | 4,366 | passed |
| 02915c75 | `limping` | 3 | 0 | `none` | 116922 | 152 to 262 | 351,531 | 5,510 | passed |
| 39c7e661 | `mixed` | 5 | 0 | `none` | 83896 | 134 to 152 | 299,569 | 11,567 | passed |
| 39c7e661 | `chaos` | 3 | 0 | `none` | 216311 | 152 to 169 | 107,188 | 2,600 | passed |
| 39c7e661 | `large` | 3 | 2 | `steady` | 70323 | 150 to 152 | 181,339 | 5,180 | passed |
| 39c7e661 | `snapshots` | 5 | 0 | `steady` | 60599 | 134 to 169 | 176,603 | 7,219 | passed |
| 39c7e661 | `waves` | 3 | 2 | `none` | 161678 | 147 to 150 | 210,099 | 2,988 | passed |
| 39c7e661 | `fleet` | 5 | 0 | `steady` | 56920 | 134 to 149 | 212,474 | 5,680 | passed |
| 39c7e661 | `roster` | 3 | 2 | `steady` | 288818 | 134 to 143 | 59,102 | 1,737 | passed |
| 39c7e661 | `burst` | 5 | 0 | `steady` | 113811 | 144 to 147 | 68,205 | 23,302 | passed |
| 39c7e661 | `overdue` | 3 | 0 | `none` | 126394 | 139 to 149 | 31,575 | 1,180 | **failed** `Available` |
| 39c7e661 | `pauses` | 5 | 0 | `none` | 223857 | 142 to 143 | 124,642 | 7,823 | passed |
| 39c7e661 | `long-faults` | 3 | 2 | `steady` | 218140 | 84 to 144 | 120,595 | 6,065 | passed |
| 39c7e661 | `keys` | 5 | 2 | `steady` | 134578 | 110 to 139 | 159,950 | 7,761 | passed |
| 39c7e661 | `site-relays` | 5 | 2 | `none` | 212775 | 84 to 142 | 201,446 | 9,199 | passed |
| 39c7e661 | `staged` | 3 | 0 | `steady` | 203405 | 70 to 110 | 128,019 | 4,307 | passed |

### The known bugs

Of the 200 cases, 196 ran at a load of 50 to 320: 55 on 02915c75, and 141 on 39c7e661. At the first attempt 190 passed, none failed, and 6 set no scene. `server_at_85_ms_refuses` and `one_request_holds_the_log` now pass.
There was no time for `revoke_all_of_millions`, `burst_of_single_revocations`, `bursts_swamp_slow_links` or `expiry_waits_behind_large_requests`.

| case | why it set no scene | later, on 39c7e661 |
| --- | --- | --- |
| `long_range_never_arrives` | Its write got no reply in 30 s. | That led to the second finding. |
| `paused_node_undoes_deactivation`, `reverted_node_forgets_revocation` | Their emulated nodes did not serve in time, at a load of 240 to 300. | Both passed. |
| `mass_expiry_is_late` | Its grants were not in place in time. | It passed, as did cc27b581. |
| `unknown_outcome_is_retried` | It needs `--clock steady`. | It passed with that. |
| `repeated_expiry_says_unchanged` | An agent's `--lease 1500ms` now needs `--longest-lease` on the nodes. It set none with `--clock steady` either, and passed on cc27b581. | It passed with that flag, as did the 3 other cases that fix a long lease. |

The control of `broken_export_imports_new_grant` passed, once it knew the export's new header.
Two more new cases sent 20,000 changes over lines of 150 kB a second, at a load of about 300, and told the builds apart no better than noise. With 1 slow server of 4, the longest wait was 2.75 s on 02915c75 and 2.82 s on cc27b581, so both **failed** a limit of 2.6 s.
The control took 1.24 s. With only slow servers, it was 2.26 s on 39c7e661 and 2.22 s on cc27b581.

### What these runs do not show

**No stage of the soak ran**, neither `simulation` nor `verify`, since the machine was overloaded until the time was up. No link of a scenario was delayed, so the sites were all near.
The rules about time excuse the machine's stalls, which were many, so their passes are weaker than on a quiet one.

### The repeat on c5c61cc3

The same reader ran 4 scenarios on the static release binary, at a load of 18 to 94. All passed, with 1,020,232 decisions, 31,981 writes and 74 faults.

| scenario | nodes | `--clock` | seed |
| --- | --- | --- | --- |
| `mixed` | 3 | `none` | 267083 |
| `large` | 5 | `steady` | 182225 |
| faults inside stages, with sites | 5 | `none` | 11479 |
| losses of sites | 3 | `steady` | 162059 |

Of the 14 cases of lost changes, 11 ran and passed. Those of stale answers did not run again, and there was no soak.
Beside one slow line, a request of 10 MB took 2.7 s and 20,000 revocations 1.6 s, where they had taken 17.2 and 16.2 s. A deactivation beside 250,000 joins took at most 0.36 s.

## Scopes and holds: df32903b

Somebody who wrote none of the code made these runs on a release build. They shared 6 cores at the lowest priority, up to 3 scenarios and 10 cases at a time, while CI ran on the same machine. So their timings show little either way.
**No write was lost, and no check was stale or wrong**, in 42 runs with 2,573,803 decisions, 95,973 acknowledged writes and 966 faults. `no-leader` and `overdue` no longer break `Available`. Of the 42 runs, 10 failed.

| finding | what happened |
| --- | --- |
| [An import makes servers behind slow links refuse](../bugs/imports_outrun_slow_links.md), against promise 16. | `bursts_swamp_slow_links` **failed in all 3 runs**, with 1,301 of 1,375, 2 of 521 and 182 of 243 checks refused. Beside the second, c5c61cc3 refused 1,484 of 1,531, and cc27b581 none of 4,998. |
| A receipt counted one hold both as closed and as unconfirmed. | In `no-leader`, the nodes lost each other just as the application confirmed. A retry gave the right counts. The node errs that way on purpose when the nodes disagree, but promise 20 said that no hold is counted twice. |
| A small request made a grant 17 ms after its expiry, by the trail's time. | In `flapping`, it had waited for a frozen leader. Its receipt and one export showed the grant, and an expiry ended it 10 ms later. No check allowed by it. The cause was not traced. |

### What the checker gained

| rule | requires |
| --- | --- |
| `Scope` | A server answers only within its scope, and says `out_of_scope` only outside it. There is a second store. Four servers have fixed scopes, and a fifth's changes every few seconds. |
| `Secret` | At the end, the second store's names are in the region or on the disk of each server that holds it, and of none that never did. |
| `Closed` | If a receipt has none unconfirmed and no server unheard, every session that the write took away, by the model, had ended. |
| `Counted` | A receipt counts no more holds than the write took, and no more as closed than were confirmed. |
| `Told` | A session that a write took away learns of it within 2 s of the reply. |
| `Revoked` | A hold is revoked as `denied` only where the model denies it, and is not called current from there on. |

Each server had 4 sessions at a time, of which some closed slowly or too late. The rules judged 285,454 calls to scoped servers, and 9,201 pairs of a receipt and a hold that its write took away. In 3,796 of those, the receipt said that all were closed.
`Lease` spares a write that takes a hold, and `Wait` does not. A change of scope counts as a fault of its server, so runs with scopes give `Lease` little to judge. Nobody else has checked these additions.
On a record with scopes, the self-test catches 35 of 37 doctored records, including all 6 new ones. It catches the other two, for `Lease` and `Suppress`, on a record without scopes.

### The scenarios

| scenario | nodes | sites | clock | with | seed | load | decisions | writes | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `brief` | 3 | 0 | `steady` | holds, scopes | 160520 | 191 | 15,332 | 577 | passed |
| `power-cut` | 3 | 0 | `none` |  | 288157 | 213 | 54,644 | 1,930 | **failed** `Lease` |
| `staged-faults` | 5 | 2 | `steady` |  | 176960 | 213 | 97,050 | 3,232 | passed |
| `no-leader` | 3 | 0 | `steady` |  | 255125 | 146 | 31,785 | 397 | passed |
| `fleet` | 3 | 2 | `steady` | holds, scopes | 222692 | 154 | 77,826 | 1,453 | passed |
| `amnesia` | 5 | 0 | `none` |  | 40402 | 239 | 40,208 | 2,447 | passed |
| `site-storm` | 5 | 2 | `none` | holds, scopes | 47619 | 271 | 31,934 | 1,988 | passed |
| `site-losses` | 3 | 2 | `none` |  | 60993 | 354 | 88,878 | 2,914 | passed |
| `keys` | 5 | 0 | `steady` |  | 199567 | 742 | 57,719 | 2,496 | **failed** `Lease` |
| `power-cut` | 3 | 0 | `steady` | holds, scopes | 174899 | 742 | 43,310 | 1,361 | passed |
| `snapshots` | 3 | 2 | `none` |  | 202457 | 717 | 49,712 | 1,592 | passed |
| `no-leader` | 5 | 2 | `none` |  | 135610 | 742 | 22,244 | 853 | passed |
| `staged` | 3 | 0 | `steady` |  | 209173 | 717 | 36,991 | 1,028 | passed |
| `chaos` | 3 | 2 | `steady` |  | 12995 | 2,346 | 23,839 | 637 | passed |
| `site-storm` | 5 | 2 | `none` |  | 66762 | 2,712 | 59,631 | 2,393 | passed |
| `staged-faults` | 5 | 2 | `none` | holds, scopes | 172214 | 2,712 | 18,014 | 1,130 | passed |
| `overdue` | 3 | 0 | `none` |  | 217555 | 2,712 | 13,544 | 382 | passed |
| `power-cut` | 5 | 2 | `steady` |  | 311811 | 2,346 | 55,087 | 2,323 | passed |
| `site-losses` | 3 | 2 | `steady` | holds, scopes | 169886 | 2,712 | 80,504 | 3,014 | passed |
| `site-relays` | 5 | 2 | `steady` |  | 145167 | 2,779 | 105,065 | 3,769 | passed |
| `burst` | 5 | 0 | `none` |  | 53131 | 2,779 | 16,394 | 20,985 | passed |
| `mixed` | 3 | 0 | `steady` |  | 308500 | 1,911 | 181,855 | 3,353 | passed |
| `mixed` | 5 | 0 | `steady` | holds, scopes | 193642 | 1,376 | 51,792 | 2,451 | **failed** `Lease` |
| `replay` | 3 | 0 | `steady` |  | 226944 | 1,267 | 38,363 | 1,071 | **failed** `Outcome`, `Lease` |
| `offboard` | 5 | 0 | `none` |  | 260483 | 1,267 | 35,642 | 1,973 | **failed** `Wait` |
| `chaos` | 3 | 2 | `none` | holds, scopes | 221448 | 538 | 33,499 | 1,060 | passed |
| `waves` | 3 | 2 | `steady` |  | 301837 | 521 | 70,984 | 868 | passed |
| `flapping` | 5 | 0 | `none` |  | 230280 | 486 | 66,589 | 2,062 | passed |
| `no-leader` | 5 | 2 | `steady` | holds, scopes | 200247 | 275 | 36,670 | 1,135 | **failed** `Counted` |
| `roster` | 5 | 2 | `steady` |  | 305247 | 226 | 17,776 | 894 | passed |
| `mass-expiry` | 3 | 0 | `none` |  | 13732 | 148 | 24,736 | 996 | passed |
| `limping` | 3 | 0 | `steady` |  | 241749 | 275 | 245,788 | 3,353 | passed |
| `flapping` | 3 | 0 | `none` | holds | 112700 | 264 | 120,402 | 1,818 | **failed** `Receipt`, `Export`, `Expiry` |
| `fleet` | 3 | 2 | `none` |  | 24481 | 307 | 40,146 | 967 | passed |
| `site-relays` | 5 | 2 | `steady` | holds | 34720 | 264 | 53,631 | 1,573 | **failed** `Lease` |
| `large` | 5 | 0 | `steady` |  | 263992 | 200 | 60,711 | 1,656 | **failed** `Wait` |
| `snapshots` | 3 | 0 | `none` | holds, scopes | 316908 | 235 | 29,297 | 1,304 | passed |
| `pauses` | 3 | 0 | `steady` |  | 230172 | 200 | 60,067 | 1,822 | passed |
| `long-faults` | 5 | 0 | `none` |  | 295176 | 307 | 31,936 | 3,086 | **failed** `Lease` |
| `fleet` | 5 | 2 | `none` | holds | 174331 | 167 | 57,627 | 1,452 | passed |
| `site-storm` | 3 | 2 | `steady` | holds | 293331 | 111 | 212,801 | 3,018 | passed |
| `large` | 5 | 0 | `steady` |  | 137560 | 134 | 83,780 | 3,160 | passed |

`Lease` broke with waits of up to 1.75 s. Only those of `power-cut` were traced: the node had waited 3 and 10 ms, and other clients stalled for up to 0.5 s meanwhile.
`Wait` broke with 2.6 s in `offboard` and 5.9 s in `large`. The second run of `large`, with another seed, had the 6 cores free of other checks.
In `replay`, one request of 250,000 tuples was not settled within the client's 60 s, across a power cut. It applied once, and a client that only sleeps was stalled for 39 of those seconds.

### `inforce-lab verify`

| flags | seed | beside other checks | load | verdict |
| --- | --- | --- | --- | --- |
| `--scopes --sites 1 --servers 6`, 40 s | 314206 | yes | 742 | **failed** `Wait` once, with 6.8 s, and `Evidence` |
| the same | 314206 | no | 94 | passed |
| `--holds --sites 1 --servers 4`, 60 s | 67250 | yes | 2,061 | **failed** `Wait` once, with 6.1 s, and `Evidence` |
| the same | 67250 | only the self-test | 182 | passed |
| `--sites 2 --distances 20ms,85ms --servers 6`, 50 s | 590417 | one emulated node | 121 | **failed** `Evidence` alone: most writes were sent late, no answer was owed, and no neighbour answered |

Around both long waits, many other writes took seconds too, and cores stalled for about 1 s. The repeats were made to test that cause, and the first runs still count as failed.

### The known bugs

Of the 200 cases, 195 ran. At the first attempt 171 passed, 2 failed, and 22 set no scene. The 4 cases that the last check added passed.

| case | first run | later runs |
| --- | --- | --- |
| `bursts_swamp_slow_links` | **Failed**, as above. | |
| `lapsed_term_slows_election` | **Failed**, with 6.1 syncs against 6. | It took 5.1 and 5.8, beside 4.0 and 5.1 on cc27b581. |
| `torn_append_discards_the_log`, `late_resume_grants_again` | They wait for a log to grow, and their entries now compress. | Copies with random names passed. |
| `verify_misses_removed_segment` | It edits a snapshot, which is now compressed. | A copy that unpacks it passed. |
| `failed_restore_drops_replayed_trail`, `dismissed_operator_drains` | A step timed out. | Both passed. |
| `neighbour_keeps_the_worker` | Its first check was not denied. | That happened again, and it passed on quieter cores. |
| `reverted_node_forgets_revocation`, `paused_node_undoes_deactivation` | Their clusters, with an emulated node, did not form. | The first did the same at a load of 132. **The cause is unknown.** Their emulator forwards only TCP to the node. |
| `abandoned_attempt_grants_again`, `interrupted_starts_slow_replay`, `revoke_all_of_millions`, `operator_cert_replaces_cluster`, `hung_follower_fills_the_leader`, `large_requests_queue_up`, `large_requests_starve_servers`, `medium_requests_queue_up`, `offboarding_many_holds_the_log`, `offboarding_one_holds_writes` | They were not done in 120 s. | none |
| `mass_expiry_is_late`, `dead_token_starves_provider` | They did not reach their load. | none |
| 2 cases of the C library | It was not built. | none |

`toggled_name_kills_node` and the 4 remaining cases that need the Go or Java library did not run. Nor did the soak. No run covers a later commit, such as 88294be1.

On a quieter machine, `reverted_node_forgets_revocation` and `paused_node_undoes_deactivation` then both passed on `df32903b`.

## The last stretch before 0.2.0: c0c1958b and after

Somebody who wrote none of the code made these runs on release builds, while builds and other tests kept all 32 cores busy. Only `verify`, and the repeats that say so, had 8 cores to themselves.
**No write was lost, and no check was stale or wrong**, in 65 judged scenarios on c0c1958b and e6f88801, with 8,367,131 decisions, 282,846 acknowledged writes and 2,108 faults. Of those 65, 11 failed.

| finding | what happened | since then |
| --- | --- | --- |
| One costly hold made a healthy server refuse every check, against promise 16. | In `offboard`, somebody in a million groups held a permission. The servers that had such a hold fell behind, and no others. One refused for 2.5 s. With the same seed on 8 free cores, one refused for 1.2 s, and without holds none did. | 478978c7 refuses such a hold. |
| A receipt counted a hold as unconfirmed that its write had not taken. | `Counted` broke in 8 of the 21 runs with scopes, and in none without. In the 3 cases that were traced, the very next entry took holds. No hold was wrongly called closed. | 7bb3b94c keeps entries apart when a scope narrows them. |
| The simulation's seed 1939877620 broke promise 5. | A deaf server delayed a write by over 166 ms, under leases of 100 ms. The author of the fix took it for [the lone server](../bugs/lone_server_costs_two_leases.md). | The seed passes on e6f88801. That shows little, since any change of timing gives a seed another run. |
| A write that was delayed for 0.3 s made a grant in the very millisecond of its expiry. | An expiry ended it 17 ms later, in `staged`. The judge takes such a grant for a revocation, and so called its end early. | It counts as [an ordinary overdue grant](../expiry-on-time.md). The judge is unchanged. |
| A check was refused as overdue 5 ms before the expiry. | That happened once, in `overdue`, while the nodes had no leader. The cause was not traced. | It errs towards refusing, and was left. |

### What changed in the checker

- `site-limping` is new. A relay, and then a server behind one, loses packets, is throttled or stutters, beside requests of 20,000 changes. `Refuse` does not take such a server for one that is cut off.
- `site-flicker` is new. All relays, some servers and a minority of the nodes fail over and over, for 20 to 700 ms at a time. Nobody is owed an answer until that ends.
- The client for holds crashed on a reply that closes its connection, so one run of `chaos` has no verdict. That is mended.

No limit changed, and nobody else has checked these changes. The self-test was not repeated.

The project's own checker changed too, and the same reader reviewed that. bba72c2e let a muted server answer for as long as any status showed a lease, without a bound. A second change bounds that, and has a test.

### The scenarios on c0c1958b

| scenario | nodes | seed | clock | with | load | decisions | writes | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `mixed` | 5 | 419133 | `steady` | sites, holds | 64 | 351,572 | 9,615 | passed |
| `mixed` | 3 | 419132 | `none` | holds | 56 | 347,778 | 6,291 | passed |
| `site-storm` | 3 | 419134 | `none` | sites | 135 | 192,714 | 4,401 | passed |
| `site-storm` | 5 | 419135 | `steady` | sites, holds, scopes | 142 | 131,336 | 5,673 | passed |
| `staged-faults` | 3 | 419136 | `steady` | holds, scopes | 154 | 91,450 | 2,728 | passed |
| `staged-faults` | 5 | 419137 | `none` |  | 148 | 111,210 | 4,635 | passed |
| `long-faults` | 5 | 419139 | `none` | holds | 130 | 79,780 | 7,038 | passed |
| `long-faults` | 3 | 419138 | `steady` | sites, holds | 130 | 102,273 | 4,629 | passed |
| `large` | 3 | 419140 | `none` | sites, holds, scopes | 158 | 103,016 | 2,981 | **failed** `Counted` |
| `large` | 5 | 419141 | `steady` | sites | 152 | 163,311 | 5,994 | passed |
| `replay` | 3 | 419142 | `none` |  | 144 | 111,573 | 3,534 | passed |
| `replay` | 5 | 419143 | `steady` | holds, scopes | 125 | 112,198 | 5,464 | **failed** `Counted` |
| `offboard` | 3 | 419144 | `steady` | holds | 151 | 226,401 | 5,468 | **failed** `Available` |
| `mass-expiry` | 3 | 419146 | `steady` | sites | 147 | 61,191 | 2,066 | passed |
| `offboard` | 5 | 419145 | `none` | sites, holds | 138 | 258,137 | 11,264 | passed |
| `mass-expiry` | 5 | 419147 | `none` | sites, holds, scopes | 124 | 53,782 | 2,914 | **failed** `Counted` |
| `burst` | 3 | 419148 | `none` | holds, scopes | 118 | 43,390 | 21,511 | passed |
| `burst` | 5 | 419149 | `steady` |  | 118 | 64,438 | 22,766 | passed |
| `site-relays` | 3 | 419150 | `none` | sites, holds | 134 | 184,746 | 3,795 | passed |
| `site-relays` | 5 | 419151 | `steady` | holds | 132 | 199,192 | 5,551 | passed |
| `site-losses` | 3 | 419152 | `steady` | sites, holds, scopes | 1101 | 120,406 | 4,804 | passed |
| `site-losses` | 5 | 419153 | `none` | sites | 1565 | 168,949 | 7,222 | passed |
| `site-limping` | 3 | 419154 | `steady` |  | 2929 | 131,254 | 2,815 | passed |
| `site-limping` | 5 | 419155 | `none` | holds, scopes | 1843 | 58,974 | 4,146 | passed |
| `site-flicker` | 3 | 419156 | `none` | holds | 806 | 111,835 | 1,694 | passed |
| `site-flicker` | 5 | 419157 | `steady` | sites, holds | 732 | 159,464 | 3,051 | passed |
| `staged` | 3 | 419158 | `none` | sites | 663 | 86,844 | 2,364 | **failed** `Expiry` |
| `staged` | 5 | 419159 | `steady` | sites, holds, scopes | 533 | 85,369 | 2,908 | **failed** `Counted` |
| `chaos` | 3 | 419160 | `steady` | holds, scopes | 340 |  |  | no verdict |
| `chaos` | 5 | 419161 | `none` |  | 258 | 94,195 | 3,694 | passed |
| `snapshots` | 3 | 419162 | `steady` | sites, holds | 359 | 167,319 | 2,932 | passed |
| `snapshots` | 5 | 419163 | `none` | holds | 411 | 82,677 | 3,791 | passed |
| `keys` | 3 | 419164 | `none` | sites, holds, scopes | 385 | 56,510 | 2,061 | passed |
| `keys` | 5 | 419165 | `steady` | sites | 303 | 112,142 | 5,014 | passed |
| `limping` | 3 | 419166 | `none` |  | 191 | 227,417 | 3,853 | passed |
| `limping` | 5 | 419167 | `steady` | holds, scopes | 178 | 155,853 | 4,924 | passed |
| `flapping` | 3 | 419168 | `steady` | holds | 161 | 219,758 | 2,095 | passed |
| `flapping` | 5 | 419169 | `none` | sites, holds | 148 | 165,877 | 2,798 | passed |
| `fleet` | 3 | 419170 | `steady` | sites | 130 | 263,628 | 3,833 | passed |
| `fleet` | 5 | 419171 | `none` | sites, holds, scopes | 127 | 114,093 | 3,133 | **failed** `Counted` |
| `waves` | 3 | 419172 | `none` | holds, scopes | 121 | 141,474 | 1,728 | passed |
| `waves` | 5 | 419173 | `steady` |  | 110 | 278,848 | 4,404 | passed |
| `amnesia` | 3 | 419174 | `none` | sites, holds | 139 | 96,489 | 2,580 | passed |
| `amnesia` | 5 | 419175 | `steady` | holds | 132 | 102,797 | 3,784 | passed |
| `roster` | 3 | 419176 | `steady` | sites, holds, scopes | 112 | 40,944 | 1,071 | passed |
| `roster` | 5 | 419177 | `none` | sites | 112 | 44,193 | 2,259 | passed |
| `pauses` | 3 | 419178 | `steady` |  | 114 | 147,776 | 5,552 | passed |
| `pauses` | 5 | 419179 | `none` | holds, scopes | 115 | 88,788 | 5,622 | **failed** `Counted` |
| `power-cut` | 3 | 419180 | `none` | holds | 134 | 86,428 | 2,447 | passed |
| `power-cut` | 5 | 419181 | `steady` | sites, holds | 124 | 98,723 | 3,734 | passed |
| `no-leader` | 3 | 419182 | `none` | sites | 124 | 41,923 | 867 | passed |
| `no-leader` | 5 | 419183 | `steady` | sites, holds, scopes | 119 | 39,138 | 1,492 | **failed** `Counted` |
| `overdue` | 3 | 419184 | `steady` | holds, scopes | 150 | 27,332 | 710 | **failed** `Available` |
| `overdue` | 5 | 419185 | `none` |  | 143 | 24,300 | 1,121 | passed |

### The scenarios on e6f88801

That commit has no datagrams, and has the fixes for muted and lone servers.

| scenario | nodes | seed | clock | with | load | decisions | writes | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `limping` | 3 | 260580 | `steady` |  | 129 | 340,935 | 4,072 | passed |
| `mixed` | 5 | 260547 | `none` | sites, holds | 122 | 260,512 | 8,285 | passed |
| `site-storm` | 3 | 260548 | `steady` | sites | 149 | 170,174 | 3,545 | passed |
| `site-losses` | 3 | 260566 | `none` | sites, holds, scopes | 117 | 88,398 | 3,986 | passed |
| `site-relays` | 5 | 260565 | `none` | holds | 96 | 181,284 | 6,009 | passed |
| `site-flicker` | 5 | 260571 | `none` | sites, holds | 88 | 137,376 | 3,044 | passed |
| `fleet` | 3 | 260584 | `none` | sites | 99 | 86,758 | 1,679 | passed |
| `chaos` | 3 | 260574 | `none` | holds, scopes | 95 | 69,615 | 1,726 | passed |
| `pauses` | 3 | 260592 | `none` |  | 131 | 74,682 | 2,790 | passed |
| `power-cut` | 5 | 260595 | `none` | sites, holds | 143 | 58,769 | 2,712 | passed |
| `no-leader` | 5 | 260597 | `none` | sites, holds, scopes | 139 | 38,465 | 1,367 | passed |
| `overdue` | 3 | 260598 | `none` | holds, scopes | 133 | 28,958 | 810 | **failed** `Counted` |

### The known bugs

All 200 cases ran on c0c1958b, at a load of 53 to 625. At the first attempt 195 passed, 2 failed, and 3 set no scene. Eight ran with the adapted scenes or flags that earlier sections describe.

| case | first run | on 8 free cores |
| --- | --- | --- |
| `bursts_swamp_slow_links` | **Failed**, with 417 of 495 checks refused. That is [the bug of slow links](../bugs/imports_outrun_slow_links.md). | not repeated |
| `large_requests_starve_servers` | **Failed** at a load of 142, with 421 of 14,788 checks refused, for up to 4.5 s. | It passed, with none of 17,548 refused. |
| `paused_node_undoes_deactivation` | Its emulated node took no request for 30 s. | It passed. |
| `revoke_all_of_millions`, `offboarding_one_holds_writes` | They were not done in 120 s. | Both passed. One earlier repeat of the first was stopped for lack of time. |

Seven cases about leases, distance, pauses and expiry ran again on e6f88801, and passed.

### The soak

It ran in parts. **All 22 runs of `verify` passed**, two at a time on 8 cores. Runs could last only 240 s, so the stages of 220 and 390 s ran for 200, which leaves out some kinds of fault. `verify-long` is then the same as `verify-adaptive`.

| commit | seed | flags |
| --- | --- | --- |
| c0c1958b | 553833 | `--duration 40s --scopes --sites 1 --servers 6` |
| c0c1958b | 714718 | `--servers 4 --holds --duration 40s --sites 1 --only freeze` |
| c0c1958b | 354757 | `--servers 4 --duration 35s --absences --nodes 5` |
| c0c1958b | 938135 | `--servers 4 --duration 65s --large 50000 --only server` |
| c0c1958b | 227910 | `--servers 4 --lease 500ms --duration 160s --sites 1 --nodes 5 --layout private` |
| c0c1958b | 491110 | `--duration 200s --sites 2 --distances 20ms,85ms --servers 6` |
| c0c1958b | 48116 | `--servers 4 --restores --duration 190s --nodes 5 --clock none` |
| c0c1958b | 599983 | `--servers 4 --restores --duration 190s` |
| c0c1958b | 126809 | `--servers 4 --clock none --duration 200s` |
| c0c1958b | 30331 | `--servers 4 --lease 500ms --duration 200s` |
| c0c1958b | 396999 | `--servers 4 --lease 500ms --duration 160s --nodes 5 --layout private` |
| c0c1958b | 633622 | `--servers 4 --duration 160s --nodes 5 --layout private` |
| c0c1958b | 587729 | `--servers 4 --duration 200s` |
| c0c1958b | 907320 | `--duration 200s --sites 2 --distances 20ms,85ms --servers 6 --nodes 5 --holds` |
| d8fab4cd | 410990 | `--servers 4 --clock none --duration 200s` |
| d8fab4cd | 307990 | `--duration 200s --sites 2 --distances 20ms,85ms --servers 6 --nodes 5` |
| e6f88801 | 448745 | `--servers 4 --lease 500ms --duration 160s --sites 1 --nodes 5 --layout private` |
| e6f88801 | 185654 | `--duration 200s --sites 2 --distances 20ms,85ms --servers 6` |
| e6f88801 | 869328 | `--duration 40s --scopes --sites 1 --servers 6` |
| e6f88801 | 199411 | `--servers 4 --holds --duration 40s --sites 1 --only freeze` |
| e6f88801 | 506243 | `--servers 4 --lease 500ms --duration 160s --nodes 5 --layout private` |
| e6f88801 | 212759 | `--servers 4 --duration 160s --nodes 5 --layout private` |

**The simulation came nowhere near a million seeds.** A seed took about 0.8 s of a core here, with a flat profile, so a million would take over 200 hours of one core. Beside the work of others, 4 processes got this far:

| commit | seeds | passed | broke a promise | could not map an index |
| --- | --- | --- | --- | --- |
| c0c1958b | about 600 each from 1939870000, 1939872500, 1939875000 and 1939877500 | 2,286 | 1 | 250 |
| e6f88801 | 600 from 1940000000 on | 531 | 0 | 69 |
| e6f88801 | 700 from 1941000000 on | 700 | 0 | 0 |

The last column is our own doing: we had capped the address space at 8 GB with `ulimit -v`, and an index reserves more. That also ended the first few batches at once. `ulimit -d` works.

**`properties` did not finish.** It had the seed 1066823012, on c0c1958b, and was stopped after 22 minutes with 310 tests passed, 31 failed and about 1,000 not done.
Of the failures, 30 were cluster tests of the log that lost or never had a leader, and one was an HTTP client's that got no reply. They ran at the lowest priority while the load rose to over 2,000.
At a load of 170 to 640, 5 of the log's 83 failed and so did the client's. Those 6 passed on 8 free cores.

The remaining tests that read the seed then ran by themselves, and passed. So did all 4 of the oracle's random tests. Those of SCIM, the worker and one of the oracle's first failed under the cap on the address space.
`openapi`, `openfga` and the mutants did not run. No scenario delayed a link, so only `verify` had distant sites.

### After the fixes of holds: 0b38a903

Five of the scenarios that had failed ran again, with their seeds, and the first two in the table on 8 free cores. Neither `Available` nor `Counted` broke.

| scenario | nodes | seed | clock | with | load | decisions | writes | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `staged` | 5 | 419159 | `steady` | sites, holds, scopes | 108 | 43,078 | 2,062 | passed |
| `offboard` | 3 | 419144 | `steady` | holds | 67 | 261,244 | 5,797 | passed |
| `no-leader` | 5 | 419183 | `steady` | sites, holds, scopes | 119 | 43,528 | 1,736 | passed |
| `fleet` | 5 | 419171 | `none` | sites, holds, scopes | 114 | 90,274 | 2,865 | passed |
| `pauses` | 5 | 419179 | `none` | holds, scopes | 100 | 83,396 | 5,363 | **failed** `Safeguard` |

`Safeguard` broke once. `u0` was in the suspended `g0`, and `g0` and `g2` were in each other. One request had `revoke_all g2`, `leave u0 g0` and `resume g0`, and it applied.
The first change leaves `g2` suspended, so without the `leave`, `u0` would have stayed locked out. But the only suspension that kept `u0` out before the request was lifted on purpose. Neither the product nor the judge was changed.

`verify-scopes` and `verify-holds` passed too, with the seed 580546. No run here covers a later commit, such as the new pacing of imports.

## After the stampede's fix: 422ecc1b

Somebody who wrote none of the code made these runs, on release builds. The libraries for C and Java were of the commit before. No run covers 31dfb6a9, which changed one more line of the fix.
**No write was lost, and no check's answer was stale or wrong.** The 39 runs of scenarios had 6,992,396 decisions, 167,177 acknowledged writes and 1,619 faults. Of those runs 5 failed, and so did 4 of 8 stages of `verify` at their first attempt.
Many runs shared the 32 cores, and raised the load to about 250 by themselves. That was a mistake: the rules about time need fewer at once.

### What a reading of the fix found

| finding in 72f6fc8b | since then |
| --- | --- |
| A server that had moved to a node dropped its links to all nodes when that one died, and would refuse until its next shift. | 422ecc1b mends it, with a test. |
| In a site of over 16 servers, promises 16 and 18, rule H4 and the assumption about old nodes had become narrower than the manual said. | The manual says so. |
| The protocol's test world never closes a cache's links to the nodes, as a real cache does. | Unchanged. |

### The scenarios

| scenario | nodes | seed | clock | with | load | decisions | writes | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `long-faults` | 3 | 758746 | `none` |  | 204 | 65,334 | 3,277 | passed |
| `replay` | 5 | 758751 | `none` | sites, holds, scopes | 191 | 62,036 | 2,865 | passed |
| `large` | 5 | 758749 | `none` | sites, holds | 191 | 93,919 | 3,755 | passed |
| `offboard` | 5 | 758753 | `steady` |  | 166 | 182,982 | 7,915 | passed |
| `replay` | 3 | 758750 | `steady` | sites | 196 | 113,601 | 3,145 | passed |
| `large` | 3 | 758748 | `steady` | holds | 188 | 131,318 | 3,113 | passed |
| `mixed` | 3 | 758740 | `steady` | holds, scopes | 174 | 173,357 | 4,609 | passed |
| `long-faults` | 5 | 758747 | `steady` | holds, scopes | 153 | 66,829 | 5,758 | passed |
| `offboard` | 3 | 758752 | `none` | holds, scopes | 175 | 141,055 | 5,074 | passed |
| `site-limping` | 5 | 758763 | `steady` | sites, holds, scopes | 175 | 129,183 | 7,083 | **failed** `Receipt`, `Expiry` |
| `snapshots` | 3 | 758770 | `none` |  | 229 | 61,844 | 2,300 | passed |
| `chaos` | 3 | 758768 | `none` | sites, holds, scopes | 219 | 53,726 | 1,594 | passed |
| `site-storm` | 5 | 758743 | `none` | holds | 219 | 121,037 | 3,710 | passed |
| `site-limping` | 3 | 758762 | `none` | sites | 208 | 118,546 | 3,085 | passed |
| `amnesia` | 3 | 758782 | `steady` |  | 208 | 76,046 | 2,565 | passed |
| `limping` | 3 | 758774 | `steady` | sites | 197 | 223,414 | 3,378 | passed |
| `amnesia` | 5 | 758783 | `none` | holds, scopes | 197 | 47,032 | 2,900 | passed |
| `mixed` | 5 | 758741 | `none` |  | 197 | 167,766 | 7,713 | **failed** `Expiry` |
| `limping` | 5 | 758775 | `none` | sites, holds, scopes | 184 | 122,788 | 4,533 | passed |
| `site-storm` | 3 | 758742 | `steady` | sites, holds | 170 | 184,398 | 2,897 | passed |
| `site-flicker` | 3 | 758764 | `steady` | holds, scopes | 142 | 65,191 | 1,291 | passed |
| `snapshots` | 5 | 758771 | `steady` | holds, scopes | 134 | 67,449 | 3,296 | passed |
| `staged-faults` | 3 | 758744 | `none` | sites, holds, scopes | 134 | 76,333 | 2,260 | **failed** `Receipt`, `Expiry` |
| `keys` | 5 | 758773 | `none` | sites, holds | 124 | 85,638 | 3,991 | passed |
| `site-losses` | 3 | 758760 | `none` | holds | 116 | 172,576 | 4,048 | passed |
| `staged-faults` | 5 | 758745 | `steady` | sites | 116 | 116,615 | 4,857 | passed |
| `site-losses` | 5 | 758761 | `steady` | sites, holds | 116 | 186,512 | 6,552 | passed |
| `site-flicker` | 5 | 758765 | `none` |  | 144 | 117,893 | 3,719 | passed |
| `site-relays` | 3 | 758758 | `steady` |  | 144 | 166,657 | 4,499 | passed |
| `site-relays` | 5 | 758759 | `none` | holds, scopes | 135 | 78,651 | 4,943 | passed |
| `power-cut` | 3 | 758788 | `steady` | holds, scopes | 135 | 75,674 | 2,209 | passed |
| `flapping` | 3 | 758776 | `none` | holds, scopes | 135 | 81,612 | 1,770 | passed |
| `power-cut` | 5 | 758789 | `none` |  | 135 | 81,353 | 4,718 | passed |
| `pauses` | 3 | 758786 | `none` | sites | 125 | 109,832 | 4,392 | passed |
| `chaos` | 5 | 758769 | `steady` | sites | 115 | 127,514 | 5,305 | passed |
| `site-relays` | 3 | 758901 | `steady` | 20 servers in one site | 129 | 776,707 | 6,706 | passed |
| `power-cut` | 3 | 758902 | `steady` | 20 servers in one site | 135 | 493,245 | 3,840 | passed |
| `site-losses` | 3 | 758903 | `steady` | 20 servers in one site | 57 | 848,292 | 8,063 | **failed** `Available` |
| `site-losses` | 3 | 758903 | `steady` | 20 servers in one site | 57 | 928,441 | 9,449 | **failed** `Available` |

No scenario had a site large enough to take shifts, so the last four put 20 servers in one. Their faults and their judge are unchanged.
`Available` broke 1,301 times, on 12 servers, all within 1.3 s of both relays losing the nodes. **That is the price of the fix**, which the manual now excepts from promise 16 and the judge does not.
That seed was started twice by mistake. In the other run it broke 11,604 times, and the worst refusals lasted all 3 s of the same fault. Only those were examined.

Each `Expiry` is one grant or tuple that a delayed write made in the very millisecond of its expiry, and that an expiry ended 4 to 11 ms later. The judge calls that early, as it has before. Each `Receipt` is of that same write. They were not repeated.

There was no time for 19 runs: `mass-expiry`, `burst`, `staged`, `fleet`, `waves`, `roster`, `no-leader` and `overdue` at both sizes, `keys` with 3 nodes, and `flapping` and `pauses` with 5.

### `inforce-lab verify`

Each stage that failed ran once more with its seed, beside fewer others but not alone. The first runs still count. The other 6 stages did not run.

| stage | seed | flags | load | verdict |
| --- | --- | --- | --- | --- |
| `verify-sites-fixed` | 758751 | `--servers 4 --lease 500ms --duration 160s --sites 1 --nodes 5 --layout private` | 246 | **failed** `Wait`, `Export` |
| `verify-restores-5` | 758748 | `--servers 4 --restores --duration 190s --nodes 5 --clock none` | 196 | passed |
| `verify-no-clock` | 758749 | `--servers 4 --clock none --duration 220s` | 188 | **failed** `Wait`, `Evidence` |
| `verify-sites` | 758750 | `--duration 220s --sites 2 --distances 20ms,85ms --servers 6` | 153 | **failed** `Wait` |
| `verify-sites-fixed` | 758751 | `--servers 4 --lease 500ms --duration 160s --sites 1 --nodes 5 --layout private` | 77 | passed |
| `verify-sites` | 758750 | `--duration 220s --sites 2 --distances 20ms,85ms --servers 6` | 52 | passed |
| `verify-no-clock` | 758749 | `--servers 4 --clock none --duration 220s` | 52 | passed |
| `verify-large` | 758752 | `--servers 4 --duration 65s --large 50000 --only server` | 134 | **failed** `Wait` |
| `verify-absences` | 758746 | `--servers 4 --duration 35s --absences --nodes 5` | 67 | passed |
| `verify-scopes` | 758754 | `--duration 40s --scopes --sites 1 --servers 6` | 67 | passed |
| `verify-holds` | 758754 | `--servers 4 --holds --duration 40s --sites 1 --only freeze` | 61 | passed |
| `verify-large` | 758752 | `--servers 4 --duration 65s --large 50000 --only server` | 50 | passed |

`Wait` broke 1,260, 4, 11 and 1 times, in the table's order, and the longest wait was 7 s. The examples of the first two fall in the same seconds of the wall clock, which points to the machine. `Evidence` says that most checks were refused.
`Export` broke for two grants, which were both due to expire at 77 s and were still in the next export. Writes then took 3 to 6 s, so those were late expiries, and no lost revocations.

### The known bugs

All 200 cases passed, with the same 8 adapted as before. `paused_node_undoes_deactivation` first set no scene, at a load of 223, and passed at 50. Two others ran twice, and passed twice.
