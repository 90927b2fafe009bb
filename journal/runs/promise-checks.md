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
