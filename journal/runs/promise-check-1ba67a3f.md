# Check of the promises, at commit 1ba67a3f

No acknowledged write was lost, and no check was stale or wrong. Of 64 runs of the record checker, 52 passed. Together they judged 6,204,428 decisions and 194,285 writes.
Most had 2 cores, and seeds 2301 to 2304 and some later runs had 4. The checker asks for 8 idle ones. The machine's load was mostly 200 to 700, and others' builds also ran on cores 4 and 5.

## The record checker

`first` is the independent checker of a1a4c50e, unchanged. Each of its 29 scenarios ran, but not with every size and clock. Here `auto` picks no clock.
`ext` is an independent tester's extension of it. Its extras are holds (h), scopes (s), wrong clocks or slow syncs (m), and a site at 150 ms (f150). The additions have no self-test.
This kernel has no `netem`, so distance comes from TCP proxies.

| seed | checker | scenario | nodes | clock | extras | decisions | writes | faults | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2001 | first | mixed | 3 | auto |  | 179,307 | 5,337 | 43 | pass |
| 2002 | first | sites | 5 | steady |  | 96,382 | 5,711 | 6 | pass |
| 2003 | first | staged-faults | 3 | steady |  | 113,550 | 2,768 | 28 | pass |
| 2004 | first | relays | 5 | auto |  | 50,256 | 2,860 | 12 | pass |
| 2005 | first | site-chaos | 3 | auto |  | 49,335 | 983 | 135 | pass |
| 2006 | first | no-leader | 5 | steady |  | 29,639 | 1,067 | 2 | pass |
| 2007 | first | site-split | 3 | steady |  | 54,023 | 1,211 | 3 | pass |
| 2008 | first | site-nodes | 5 | auto |  | 53,697 | 2,457 | 10 | pass |
| 2009 | first | fleet | 3 | auto |  | 53,552 | 1,243 | 21 | pass |
| 2010 | first | power-cut | 5 | steady |  | 41,421 | 2,148 | 6 | pass |
| 2011 | first | amnesia | 3 | steady |  | 70,290 | 2,519 | 11 | pass |
| 2012 | first | roster | 5 | auto |  | 12,418 | 909 | 7 | pass |
| 2013 | first | chaos | 3 | auto |  | 42,808 | 1,344 | 67 | pass |
| 2014 | first | waves | 5 | steady |  | 32,433 | 1,077 | 5 | pass |
| 2015 | first | flapping | 3 | steady |  | 134,259 | 2,068 | 40 | pass |
| 2016 | first | frozen | 5 | auto |  | 59,316 | 2,007 | 8 | pass |
| 2017 | first | site-returns | 3 | auto |  | 34,062 | 1,475 | 1 | pass |
| 2018 | first | snapshots | 5 | steady |  | 57,409 | 2,628 | 29 | pass |
| 2019 | first | limping | 3 | steady |  | 207,766 | 3,136 | 6 | pass |
| 2020 | first | overdue | 5 | auto |  | 9,056 | 581 | 1 | pass |
| 2021 | first | returning | 3 | auto |  | 117,017 | 3,217 | 8 | pass |
| 2022 | first | staged | 5 | steady |  | 19,237 | 1,030 | 0 | pass |
| 2023 | first | long-faults | 3 | steady |  | 56,996 | 3,395 | 13 | pass |
| 2024 | first | pauses | 5 | auto |  | 24,748 | 2,076 | 5 | pass |
| 2025 | first | burst | 3 | auto |  | 45,603 | 21,962 | 0 | pass. Its p99 of 26 ms gives no evidence for B8 |
| 2026 | first | mass-expiry | 5 | steady |  | 66,356 | 4,203 | 0 | pass |
| 2027 | first | offboard | 3 | steady |  |  |  |  | **no verdict**: it ran out of its 280 s on 2 cores. See 2303 |
| 2028 | first | replay | 3 | auto |  | 151,529 | 5,244 | 2 | **Outcome, Staged**: 4 requests of 250,000 changes were not settled within 60 s, on 2 cores. See 2301 |
| 2029 | first | large | 3 | auto |  | 145,911 | 5,490 | 0 | **Outcome, Staged**: the same as 2028. See 2302 |
| 2101 | ext | tangle | 3 | steady | h | 154,493 | 1,966 | 1 | **Available, Relays, Closed**: `Available`: 1 refusal of 20 ms that names an expiry, not traced. The rest is time only, with the slow listener for holds (below). Seed 2204 passed |
| 2102 | ext | split-and-fail | 5 | steady | h | 88,829 | 1,489 | 12 | **Closed**: the listener for holds started a thread for each session, and read only 30 revocations a second. The receipts that were looked at said `unverified`. That was mended for runs from 2108 on |
| 2103 | ext | clocks | 3 | steady | m | 141,303 | 4,805 | 0 | pass |
| 2104 | ext | disks | 3 | steady | m | 100,715 | 3,002 | 6 | pass |
| 2105 | ext | renewal | 3 | auto | h | 15,456 | 486 | 4 | **Closed**: the same symptoms as 2102 |
| 2106 | ext | lifelines | 3 | steady | f150 | 174,688 | 1,655 | 8 | pass |
| 2107 | ext | tangle | 5 | auto |  | 60,578 | 711 | 1 | **Receipt, Expiry, Available, Relays**: one event. Just after a split, a grant that had expired 2 s before was stored, and expired 36 ms later. No check was allowed by it. By reading, the leader had heard too few clocks |
| 2108 | ext | sites | 3 | steady | f150h | 118,678 | 1,389 | 6 | **Relays, Site**: time only, up to 0.83 s. The 4 writes that were looked at closed sessions, which these rules do not excuse |
| 2109 | ext | flows | 3 | steady |  | 147,516 | 4,740 | 9 | pass |
| 2110 | ext | mtu | 3 | steady |  | 177,565 | 4,188 | 6 | **Expiry, Progress**: **a find**: core-leader-that-loses-long-packets-stays |
| 2111 | ext | all-disks | 3 | steady | m | 127,761 | 4,423 | 5 | pass |
| 2112 | ext | flows | 5 | steady |  | 68,088 | 3,782 | 9 | pass |
| 2113 | ext | limping-relays | 3 | steady |  | 118,563 | 3,609 | 12 | pass |
| 2114 | ext | thin-inwards | 3 | steady |  | 184,621 | 3,768 | 6 | pass |
| 2115 | ext | no-new-links | 3 | steady |  | 189,924 | 4,596 | 6 | pass |
| 2116 | ext | clock-faults | 3 | auto | m | 76,470 | 2,293 | 14 | pass |
| 2201 | ext | mixed | 5 | steady | hs | 120,633 | 4,389 | 43 | pass |
| 2202 | first | staged-faults | 5 | auto |  | 50,503 | 2,448 | 26 | **Export, Expiry, Recover, Wait, Blocking, Staged**: `Export` and `Expiry` are the checker's known tie of 1 ms. Not traced: node-4 took 28.7 s to load its state, against 3 s for the others, writes waited up to 3.2 s, and checks 3.6 s. The machine's load was 440 to 670. See 2304 |
| 2203 | ext | split-and-fail | 3 | steady | h | 121,975 | 1,716 | 12 | **Relays**: time only: one write took 0.70 s, and closed 233 sessions |
| 2204 | ext | tangle | 3 | steady | h | 234,307 | 3,666 | 1 | pass |
| 2206 | first | power-cut | 3 | auto |  | 92,738 | 3,579 | 6 | pass |
| 2207 | ext | renewal | 5 | steady | hs | 68,447 | 1,827 | 8 | pass |
| 2208 | first | amnesia | 5 | auto |  | 25,139 | 1,747 | 11 | pass |
| 2209 | ext | site-chaos | 3 | auto | f150s | 53,536 | 362 | 131 | **Blocking**: one check waited 3.9 s across a kill and an immediate restart of its agent. D19 allows 5 s for a restart, which the rule grants only after a clean stop |
| 2210 | first | no-leader | 3 | auto |  | 46,385 | 1,567 | 2 | pass |
| 2211 | first | roster | 3 | steady |  | 33,977 | 1,305 | 5 | pass |
| 2212 | ext | relays | 3 | steady | f150 | 302,370 | 1,107 | 12 | pass |
| 2213 | first | chaos | 5 | steady |  | 41,984 | 1,831 | 95 | pass |
| 2215 | first | sites | 3 | auto |  | 116,745 | 4,968 | 6 | pass |
| 2216 | first | site-split | 5 | mixed | lease 500ms | 51,460 | 2,050 | 3 | pass |
| 2218 | first | fleet | 5 | steady |  | 58,822 | 2,101 | 27 | pass |
| 2301 | first | replay | 3 | steady |  | 225,608 | 5,337 | 2 | pass |
| 2302 | first | large | 3 | steady |  | 210,558 | 4,997 | 0 | pass |
| 2303 | first | offboard | 3 | steady |  | 330,542 | 9,010 | 0 | pass |
| 2304 | first | staged-faults | 5 | auto |  | 65,075 | 3,230 | 27 | pass |

Seeds 2101 to 2108 first gave no verdict, through this tester's syntax error.

## Stages, SCIM and scoped servers

These are the earlier testers' `twin.py` and `meaning.py`. The first puts faults, dismissals and backups inside stages. Its power cuts lose unsynced writes. All have 3 nodes.

| script | seed | clock | what | result |
| --- | --- | --- | --- | --- |
| twin | 31 | auto | SCIM; kills, cuts, power cuts, I/O errors, an empty disk | pass: 269,675 decisions |
| twin | 32 | steady | a second cluster; power cuts, and full, old, empty and corrupt disks | pass: 340,531 |
| twin | 33 | steady | a second cluster; kills, power cuts and 4 restores | pass: 203,102 |
| meaning | 21 | steady | scopes and holds | pass: 154 steps, 60,796 decisions |
| meaning | 22 | steady | the same | pass: 181 steps, 71,626 decisions |

## Restores, rosters and lines

`restores.py` restores twice under load, and lets the old nodes return while other members fail. Seed 1 has 3 nodes and `steady`, 2 has 3 and `auto`, and 3 has 5 and `auto`. It does not judge refusals.
`walk.py` changes the roster at random, also by two operators at once. Seeds 2 and 3 kill and freeze nodes, and do not judge refusals, since the roster may have 2 nodes. Seed 2 has `auto`, and the others `steady`.
`mesh.py` is the earlier testers'. Seed 41 has 5 nodes and `auto`. Seed 42 has 3 nodes, `steady` and a site of 20 servers. All passed.

| run | result |
| --- | --- |
| restores1 | seed 1, 3 nodes: {'deny': 22463, 'writes': 743, 'refused': 27228, 'faults': 52}; 0 wrong [] |
| restores2 | seed 2, 3 nodes: {'writes': 827, 'deny': 16370, 'refused': 25316, 'faults': 53}; 0 wrong [] |
| restores3 | seed 3, 5 nodes: {'writes': 541, 'deny': 14131, 'refused': 20028, 'faults': 55}; 0 wrong [] |
| walk1 | seed 1: 949 writes, 0 lost, 40382 answers, 0 refusals, {'changes': 17}; 0 wrong []; not ready [] |
| walk2 | seed 2: 810 writes, 0 lost, 22315 answers, 0 refusals, {'changes': 20, 'faults': 10}; 0 wrong []; not ready [] |
| walk3 | seed 3: 1589 writes, 0 lost, 81878 answers, 97 refusals, {'changes': 49, 'faults': 30}; 0 wrong []; not ready [] |
| walk4 | seed 4: 1300 writes, 0 lost, 46897 answers, 0 refusals, {'changes': 27}; 0 wrong []; not ready [] |
| mesh41 | seed 41: 205 writes, 17045 answers, 0 refusals, {'server faults': 63, 'node faults': 35, 'roster changes': 20}; 0 wrong []; not ready [] |
| mesh42 | seed 42: 530 writes, 88961 answers, 0 refusals, {'server faults': 63, 'node faults': 23, 'relay faults': 27, 'roster changes': 30}; 0 wrong []; not ready [] |

`bindings.py` binds 8 stores of one scope in turn. It refused none of 3,246 checks in 2 runs, and none of 523 in its control.

## Scripts of known bugs

| script | result |
| --- | --- |
| woken_leader_resends_staged_grant | exit 0: after a freeze of 1.5 s, and a revocation at position 43 that was verified, Pat stays denied |
| site_refuses_when_its_relays_die | exit 0: no check was refused, and none waited over 0.24 s |
| woken_follower_sends_small_grant | exit 0: the revocations hold in all 5 rounds |
| restarted_agent_shuns_the_nodes | exit 0: no check was refused, and the longest waited 2.1 s |
| stalled_server_misses_restore | exit 0: none of 2122 checks allows ana, and the last gets deny |
| returning_site_delays_writes_again | exit 0: after the 3 returns, the slowest write took 0.18, 0.17, 0.16 s, against 0.17 s without a fault |
| staged_grant_outlives_its_commit | exit 0: all 4 grants whose time had passed acted as revocations |
| paused_worker_refuses | exit 2: could not set the scene: JSONDecodeError('Expecting value: line 1 column 1 (char 0)') |
| split_nodes_serve_nobody | exit 0: a server that reaches every node gives 499 x allow; the longest took 0.08 s |
| two_nodes_are_drained_at_once | exit 0: the second drain exits with 1, and the server gives 708 x allow; the longest took 0.01 s |
| muted_server_outlasts_its_lease | exit 0: it answered for over 500 ms in 0 of 24 faults, and for 439 ms at most |

In `paused_worker_refuses`, the worker gave no reply under the script's preloaded library. That was not traced.

## Scripts of the finds

Their pages have the rest. Two more gave no verdict, since this tester's cores were full: a first batch of 4 for distant holds, whose control failed too, and a first `--backlog` of the cut-off relays.
