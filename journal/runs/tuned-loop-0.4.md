# Trying to break the tuned loop

A tester, a model that wrote none of the code, had 35 minutes to get a stale answer, a refusal on a healthy server, a lost write or an untrue `verified` from the newest mechanisms.

**No run gave a stale answer, a lost write or an untrue `verified`.** Two bugs are new: [needless `unverified` after a stall](../bugs/new_name_spoils_verdicts.md), and [a leader that stopped applying](../bugs/restarted_leader_stops_applying.md).

All runs used unoptimized builds, several at a time on 4 cores, while the machine's load was 70 to 190 on 32. So they say little about time, and a broken rule about time is no proof of a fault.
Build A is `cc37754b`, with the cadence, new names on open links and late proofs. Build B is `2046c189`, which adds ties, the quicker failover and appends in pieces. Nothing later was run.

## The outside checker

It records what clients send and get while members fail, and judges that against [the promises](../../docs/guarantees.md) of 0.3. Of 19 runs, 14 broke no rule, and 5 broke only rules about time. One more could not start, since we had put the binary where the checker hides it.

| build | scenario, nodes, clock, seed | broke |
| --- | --- | --- |
| A | `mixed` 3 none 1001, `sites` 3 steady 1002, `relays` 3 none 1003, `site-chaos` 5 steady 1004, `site-nodes` 3 none 1006 | nothing |
| A | `waves` 3 none 1005 | An expiry came 1.7 s late. A fleet of 67 other members was running on the same cores. |
| B | `waves` 3 none 1005, `roster` 3 none 1011, `mixed` 5 steady 1013, `amnesia` 3 steady 1014, `mixed` 5 none 1015, `power-cut` 3 steady 1017, `relays` 3 steady 1018, `sites` 3 none 1019, `staged-faults` 3 steady 1021 | nothing |
| B | `staged-faults` 3 steady 1012 | No write succeeded for 7.1 s, which is the second bug. A check blocked for 4.6 s. |
| B | `staged-faults` 3 steady 1022 | A healthy server refused for 1.4 s as it caught up, a write took 0.55 s under leases of 0.14 s, and a check blocked for 3.6 s. We paused nodes with a debugger twice in this run. |
| B | `staged-faults` 3 steady 1023 | After every process was killed, the nodes took up to 8 s to load, and a server 13 s to answer. A check blocked for 6.6 s. |
| B | `site-chaos` 3 none 1016 | A check blocked for 3.4 s. |

The blocked checks that we looked at all waited for the successor of a killed agent, for which the checker allows 3 s. With the nodes frozen, such a check is refused after 4.9 s by 0.3, `79a578e2` and B alike. So that wait is old, but [the manual](../../docs/refusals.md#restarting-an-agent) describes it only for SIGTERM.
`staged-faults` broke a rule in 3 runs of 4, and should run again on an idle machine.

`inforce-lab verify --upgrade-from` 0.3 passed with B's members and A's workers, with holds and a site: 37 faults and 7,338 writes.

## Short stalls

`verify` freezes members for long. A new name needs a stall of only 88 ms, so a script froze members for 30 ms and more, and killed some. Workers compared each answer with the last acknowledged write, and one server was spared. Six sessions in ten never closed, so that a `verified` for one would be untrue.

| build | fleet | struck | faults | answers | removals of a held permission |
| --- | --- | --- | --- | --- | --- |
| A | witnesses | agents, workers | 167 | 92,038 | 371 |
| A | witnesses | agents, relays | 20 | 43,587 | 957 |
| A | 32 relays, steady clocks, half of the watched agents and workers of 0.3 | agents, relays | 42 | 35,422 | |
| A | 40 relays, no clocks, the same mixture | agents, relays, nodes | 55 | 8,628 | |
| B | no clocks, no site | nodes, of which a third were killed and started again within 0.2 s | 21 | 38,061 | 269 |
| B | witnesses, the same mixture | agents, relays | 97 | 17,319 | |

No answer was stale, and the spared server refused none. The only refusals, 38, were in the second row, on the agent that was killed and frozen for up to 1.5 s.

**One proof for a request.** In the last row, C workers also made 43,907 checks through requests' handles. None missed a write from before its request. Beside new agents, none missed a later write either. Beside agents of 0.3, 252 of 21,275 did, against the second half of Q7. `b7c5261d` is meant to mend that, and we have not run it.

**The names in a receipt.** In the first row, all 79 writes that waited over 25 ms for servers named a frozen agent first. In the last, 58 of 82 named a frozen member first. Among 32 or 40 relays most writes named a member that we had not frozen, and 29 of 354 named nobody. Everything was starved then, so we cannot say whether those names were wrong.

## What we only read

| rule | why it seems sound |
| --- | --- |
| T7: no wait for time that a cache does not count | The reply's length is still the time held plus the time on record, so no cache of any release can count beyond the record. |
| Q5: the old name leaves at once | The warrant is withdrawn first, and a check reads it after it has begun. The deadline that stands proves nothing by itself, since witnesses are seated only where there is no host's clock. |
| The cadence | It only delays requests and reports, and a relay limits what a node may ask of it. |
| Q6b: ties | We found no order of a revert and a ping that two replies would hide. No machine was reverted in these runs. |

We did not try distant sites, over 40 relays, or private caches.

## The changed tests

We read the changes to existing tests from `79a578e2` to `2046c189`, and the later ones of the fuzzer and of pacing. We did not judge those of sources and the example.

| test | verdict |
| --- | --- |
| `processes_count_exactly_what_threads_do` | **Weaker.** It compares 25 seeds and not 920, and no longer demands that the command succeeds. |
| The simulation's bounds on a write and a check | **Weaker** by one cadence, of 7 or 25 ms, in the two runs in five that have one. No list of changed tests has this. The other runs keep their bounds. |
| `checks_that_need_rounds_without_pause_do_not_keep_a_crowded_relay_full` | **Narrower** than when it was added, hours before: it now has only caches without a clock. No list has this either. |
| `strike_off_unknown_servers`, a helper | **Lenient.** It still accepts that there is nobody to strike off, although its comment no longer gives a reason. Five more tests use it. |
| `schemathesis_finds_no_server_error` | About as strict. It is right to expect a refusal from a revoked server, and it adds a second server. |
| The receipts' and SDKs' tests that leave out `timing` | As strict. They compare all that they did. |
| The tests of ties, of the stand-in, of the runbook's restore and of flapping witnesses | Stricter. |
| The tests of CI's schedule, the guard's harness and the chart | As strict. |
