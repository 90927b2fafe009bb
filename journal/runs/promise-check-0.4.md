# A check of the promises of 0.4

A model that wrote none of the product held release builds to the promises, from outside. [The earlier page](promise-checks.md) gives the method. Every run is here, and none was repeated to make it pass.

**No acknowledged write was lost, no answer was stale or wrong, and nothing passed a guard after its revocation had returned.** [What broke](#what-broke) is about time, and one process that ended.

## The promises that were added

They are from the manual at `1598ff51`. Promise 20, about holds, had no rule before, and now has `Closed` and `Unheard`.

| promise | rules |
| --- | --- |
| Without a clock, a check has a proof by datagram, and still reflects every acknowledged write. | Fresh, Shown |
| At a site with 3 witnesses, a check asks two of them, and does not cross the line to the nodes. | Witness, Fresh |
| A stalled agent or two stalled witnesses cost a round trip to the nodes, and no refusal. | Relays, Relay |
| A site's server refuses nothing even if a minority of the nodes fails together with its relays. | Available, Relays |
| Two relays that share a kernel count as one witness. | not judged |
| A paused or reverted server allows nothing that was revoked, unless two of its witnesses were paused with it. | not judged |
| The checks of a request that shares a proof reflect every write that was acknowledged before `for_request`. | not judged |
| Agents and SDKs of 0.3 work beside 0.4, in every pairing. | Mixed |
| A fleet of 0.3 upgrades while it runs. No check is refused, and no write fails. | Mixed, Available, Outcome |
| The relay sets the pace. A stalling server or relay does not lengthen its own lease, and delays a write by one. | Lease, Wait |
| A killed leader keeps its state, and nodes start from a base and its changes, with nothing lost. | Durable, Export, Trail |
| A node that is loading holds up no write. One that has just started answers 503. | Wait, Progress, Outcome |
| After a wait for a commit's LSN, or one without an LSN, that commit is in force on every server. | Commit |
| With `remote_apply`, a `COMMIT` returns only once it is in force. | Standby |
| A transaction applies whole, at one position. | Whole |
| A second feed takes over from a silent one, and the nodes refuse what the first still sends. | Feed, Commit, Standby |
| A feed that starts, or has lost its connection, compares the tables with the store, and confirms nothing before that. | Commit, Standby, Whole |
| A source owns its relations. A suspension outlasts any feed. A bad row is counted in every wait's reply. | not judged |
| Nothing that the application or the client sends after a revocation has returned passes the guard. | Guard |
| The revocation waits until both sides are reset, and its receipt counts the connection. | Closed |
| The guard answers 403 to a denial and 503 to a refusal, and lets in whoever has access. | Door, Standing |
| The guard turns away ambiguous paths and headers, and strangers without the secret or certificate. | not judged |
| No removal is `verified` while a server that may have sessions stays silent. | Closed |
| On a server that was not heard, holds end within 2 s of the reply. | Unheard |
| A hold on a healthy server stands until its permission is gone. | Standing |
| A silent server with sessions is missing until it reports or is struck off. After a restore or an `excuse`, `unknown-servers` is. | a script, below |
| An SDK counts a session as closed only once its hold is released. | not judged |
| A slow write's receipt names its phases, and whom it waited for. | not judged |
| An undo keeps out only the request that it names. `release` is refused while somebody may be back in. A restore keeps certificates revoked. | not judged |
| Lifting a block is `verified` only with the waiver. | not judged |

## Everything together

Every member is a process in a network namespace of its own, with default settings unless a clock is named. The machine is a guest without its host's clock, so `auto` trusts none.

- **Sites.** 4 servers are beside the nodes. Two sites, 40 and 90 ms away, each have 3 witnesses and 2 servers. The kernel has no `netem`, so a small program delays their packets through a TUN device. Each relay sees a boot id of its own.
- **Release 0.3** (`b8d87f4a`) runs half of the agents and half of the workers, in all four pairings.
- **A feed** and a second that stands by follow PostgreSQL 15. Three clients each hand a ward from one nurse to the next in a transaction, and wait by LSN, without one, or by `remote_apply`. One transaction in 33 has 6,000 other changes between its two rows. All servers are asked about the last few nurses, in one call.
- **Guards** run on 4 servers, one of them beside an agent of 0.3. A new name is let in, opens a WebSocket or an event stream at each guard, and loses its access by `revoke`, `leave`, `suspend`, `revoke_all` or a commit. Both ends send the time every 5 ms, and again right after the reply, when the client also asks the kernel which of its sockets are still open.
- **Large requests** have 20,000 grants, 2 MB of long names, or 250,000 grants or tuples. The usual writers, workers and readers run beside them.
- **Faults** strike nodes, relays, servers, and feeds or guards, all four at once. They are killed, stopped, frozen, cut off both ways or one, made to stutter, starved of CPU time, or emptied. Two or three relays of a site also fail together, or a whole site is cut off.

| scenario | differs in that |
| --- | --- |
| `together-sites` | no node fails, so the bounds on time judge more writes |
| `together-halves` | half of the nodes and relays are of 0.3 too, so there is no feed. At the end, all are upgraded under load |
| `together-crowd` | there are 52 agents and 18 relays in sites, so that one site is large and the nodes set a cadence |
| `together-cadence` | it has that crowd, and no request of over 20,000 changes |
| `together-brief` | one server is cut off, and nothing else fails |

| new rule | demands that |
| --- | --- |
| `Commit`, `Standby` | no server allows an earlier nurse than that of the last commit whose wait had returned |
| `Whole` | exactly one nurse is allowed |
| `Feed` | each commit is in force within 15 s of the last fault of a node or a feed. The manual gives no bound |
| `Guard` | nothing arrives that was sent after the removal's reply |
| `Door` | a revoked name does not get in, and a granted one gets no 403 |
| `Closed` | no session is open at a receipt that is `verified` or leaves none in doubt, and no more are counted than were closed |
| `Unheard` | a session that outlasts the reply ends within 2 s, or 2 s after its guard runs again |
| `Standing` | a healthy server cuts no session early, and its guard refuses nobody while the nodes are steady |
| `Witness` | a distant worker's median check takes under 20 ms |
| `Mixed` | the rules about answers and refusals hold on the servers of 0.3 |

**The rules can fail.** We doctored the record of `together-brief` in 15 ways, at least one for each new rule, and each was caught. Examples are a message that is stamped 1 ms after the reply, waits that return 60 ms early, and a session that is counted twice.

## What broke

1. **Receipts and the audit trail fall far behind in a replay, and the log then waits for them.** All four runs of `staged-faults` failed. Its requests rewrite the same 5,000 names again and again. After a restart, the thread of receipts used 39 to 47 s of CPU time on a log that took 2 to 4 s to apply. A profile of the trail's thread had 90% in reading records, which walks a name's versions from the newest back to the one that was pinned. So the cost of each request grows with the lag.
   [The leader's stall](../bugs/restarted_leader_stops_applying.md) came 26 s after its start, which fits the end of those receipts. A node that is killed before then counts a failed replay, and its next start waits for every receipt around a suspect entry. No snapshot had been taken in a minute, so the replay after a power cut took up to 8 s.
2. **[Two feeds that start together race to make the publication](../bugs/feeds_race_for_the_publication.md)**, and the loser ends with "already exists" where it should stand by.
3. **70 members that apply 250,000 changes on 8 cores fall behind.** The manual does not count a server that is short of CPU time as healthy, and the rule cannot tell. `together-cadence` has the same crowd with smaller requests. That run also shared its cores with the script below.
4. **After a power cut or a kill, checks waited for their restarting agent for over 3 s.** The manual allows 5 s for a restart. The rule allows that only after a clean stop.
5. **A grant arrived a few milliseconds after its own expiry, was applied, and was expired by the next entry.** The model takes such a grant for a removal, by the entry's time. The nodes go by the time that most of their clocks are known to have reached, which is a little earlier. No check was allowed by it.
6. **With no leader, one check was refused as `expiry_overdue` 2.5 ms before the expiry that decided it.** It could have waited, but other grants that it read were over 1 s overdue. Promise 15 allows so early a refusal only to a check that may not wait. We did not trace it further.
7. **[Beside 5 nodes on 8 cores, requests of 250,000 changes put servers over 1 s behind](../bugs/large_request_delays_expiries.md).** The cause is unknown. Release 0.3 passed `large` with 5 nodes and seed 4056, in its one run.

The stall of the first is mended, and its slow start only in part. The long replay after a power cut remains, and breaks the 5 s of promise 18 on 4 cores. The second and the seventh are open.

## The runs on `fa7d0aee`

This is the packaged, static binary of the last code. There were 6 runs, of which 6 passed, with 1,155,594 decisions, 18,078 acknowledged writes and 374 faults. All had 3 nodes, and **the scenarios that failed below were not repeated on it**, except the `together` ones with 3 nodes and other seeds.

| scenario | nodes | clock | seed | cores | decisions | faults | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `together` | 3 | auto | 4301 | 8 | 225,754 | 61 | pass |
| `together-cadence` | 3 | auto | 4302 | 8 | 118,818 | 52 | pass |
| `together-halves` | 3 | auto | 4303 | 8 | 346,868 | 61 | pass |
| `mixed` | 3 | auto | 4311 | 4 | 222,944 | 51 | pass |
| `power-cut` | 3 | steady | 4312 | 4 | 107,653 | 6 | pass |
| `site-chaos` | 3 | steady | 4313 | 4 | 133,557 | 143 | pass |

| evidence, in those runs that have everything together | |
| --- | --- |
| answered checks; those by an agent or worker of 0.3; those of distant workers with witnesses | 385,539; 205,279; 47,307 |
| acknowledged writes | 6,219 |
| commits; checks after a wait; checks after `remote_apply` | 1,135; 16,242; 8,112 |
| requests at a guard; sessions that were revoked | 6,184; 2,975 |
| receipts beside sessions; sessions that outlasted a reply | 681; 18 |

## The runs on `15ac96d3`

This is a release build with the leader's stall mended. It lacks the last four commits to the protocol, the cache and the worker. There were 12 runs, of which 8 passed, with 2,080,031 decisions, 39,355 acknowledged writes and 562 faults. Other work filled the other 24 cores.

| scenario | nodes | clock | seed | cores | decisions | faults | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `together` | 3 | auto | 4201 | 8 | 273,240 | 63 | pass |
| `together` | 5 | auto | 4202 | 8 | 199,071 | 61 | **Expiry, Blocking, Standing**: expiries were 1.3 s late, and a guard was silent for 1.5 s (7). A check waited for 3.2 s for an emptied agent (4) |
| `together-cadence` | 3 | auto | 4204 | 8 | 107,099 | 47 | pass |
| `together-halves` | 3 | auto | 4203 | 8 | 276,968 | 57 | pass |
| `together-sites` | 3 | steady | 4205 | 8 | 380,306 | 42 | pass |
| `mixed` | 3 | auto | 4213 | 4 | 207,928 | 42 | pass |
| `mixed` | 5 | steady | 4214 | 4 | 168,956 | 44 | pass |
| `power-cut` | 3 | steady | 4216 | 4 | 101,008 | 6 | pass |
| `site-chaos` | 3 | auto | 4215 | 4 | 82,020 | 140 | pass |
| `staged-faults` | 3 | auto | 4211 | 4 | 62,143 | 24 | **Recover, Blocking**: servers refused until 7.1 s after a power cut, while two nodes replayed for 6 and 7 s (1), and checks waited for 4.5 s (4) |
| `staged-faults` | 3 | steady | 4212 | 4 | 81,722 | 28 | **Blocking**: a check waited for 3.1 s (4) |
| `staged-twice` | 3 | auto | 4061 | 4 | 139,570 | 8 | **Expiry, Recover**: a tie of under 1 ms (5). The node was ready in time after each of 8 kills, but at the end its trail did not come within 78 s, which fits (1). It shared its cores with seed 4301 |

## The runs on `1598ff51`

There were 67 runs, of which 49 passed, with 7,491,142 decisions, 224,145 acknowledged writes and 1,472 faults. They had cores to themselves, but the machine's other 24 were overloaded, with a load of 70 to 640. Runs on 4 cores went two at a time. Seeds 4001 and 4003 also shared theirs with the script below, and 4004 with 4100.

| scenario | nodes | clock | seed | cores | decisions | faults | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `together` | 3 | auto | 4101 | 8 | 317,680 | 62 | **Alive**: a feed ended (2) |
| `together` | 5 | steady | 4105 | 8 | 453,227 | 66 | pass |
| `together` | 5 | auto | 4107 | 8 | 220,671 | 62 | **Expiry, Available, Standing**: expiries were 1.3 s late, a healthy server refused one check, and a guard was silent for 1.5 s (7) |
| `together-brief` | 3 | auto | 4100 | 8 | 64,522 | 1 | **Trail, Staged**: the checker's mistake: it held the feed's entries against requests of its own. Judged again, it passes |
| `together-cadence` | 3 | auto | 4106 | 8 | 186,501 | 49 | **Alive**: a feed ended (2) |
| `together-crowd` | 3 | auto | 4104 | 8 | 131,019 | 49 | **Expiry, Available, Alive, Relay, Relays, Standing, Mixed**: healthy servers refused for up to 3.9 s (3), and a feed ended (2) |
| `together-halves` | 3 | auto | 4103 | 8 | 368,447 | 57 | pass |
| `together-halves` | 5 | steady | 4108 | 8 | 399,397 | 58 | **Expiry, Standing**: expiries were 1.1 s late, and two guards were silent for 1.5 s (7) |
| `together-sites` | 3 | auto | 4102 | 8 | 294,271 | 43 | **Alive**: a feed ended (2) |
| `amnesia` | 3 | auto | 4015 | 4 | 63,863 | 11 | pass |
| `amnesia` | 5 | steady | 4016 | 4 | 58,799 | 11 | pass |
| `burst` | 3 | steady | 4053 | 8 | 40,294 | 0 | pass |
| `chaos` | 5 | auto | 4011 | 4 | 57,932 | 94 | pass |
| `chaos` | 3 | steady | 4012 | 4 | 88,694 | 72 | pass |
| `flapping` | 5 | auto | 4021 | 4 | 87,432 | 40 | pass |
| `flapping` | 3 | steady | 4022 | 4 | 151,893 | 40 | **Receipt, Expiry**: 7 ms (5) |
| `fleet` | 3 | auto | 4031 | 4 | 92,238 | 23 | pass |
| `fleet` | 5 | steady | 4032 | 4 | 93,179 | 23 | pass |
| `frozen` | 3 | auto | 4045 | 4 | 154,369 | 8 | pass |
| `frozen` | 5 | steady | 4046 | 4 | 121,034 | 8 | **Receipt, Expiry**: 1 ms (5) |
| `large` | 3 | auto | 4051 | 8 | 118,867 | 0 | pass |
| `large` | 5 | steady | 4056 | 8 | 116,020 | 0 | **Expiry**: expiries were 1.4 s late (7) |
| `limping` | 3 | auto | 4019 | 4 | 166,285 | 6 | pass |
| `limping` | 5 | steady | 4020 | 4 | 150,273 | 6 | pass |
| `long-faults` | 3 | auto | 4049 | 4 | 58,085 | 13 | pass |
| `long-faults` | 5 | steady | 4050 | 4 | 41,102 | 19 | pass |
| `mass-expiry` | 3 | auto | 4055 | 8 | 56,786 | 0 | pass |
| `mixed` | 3 | auto | 4005 | 4 | 227,517 | 46 | pass |
| `mixed` | 5 | steady | 4006 | 4 | 241,666 | 47 | pass |
| `no-leader` | 3 | auto | 4029 | 4 | 45,928 | 2 | pass |
| `no-leader` | 5 | steady | 4030 | 4 | 28,919 | 2 | pass |
| `offboard` | 3 | auto | 4054 | 8 | 151,633 | 0 | pass |
| `overdue` | 3 | auto | 4037 | 4 | 16,879 | 1 | pass |
| `overdue` | 5 | steady | 4038 | 4 | 19,509 | 1 | pass |
| `pauses` | 3 | auto | 4039 | 4 | 83,409 | 5 | pass |
| `pauses` | 5 | steady | 4040 | 4 | 62,316 | 5 | pass |
| `power-cut` | 3 | auto | 4013 | 4 | 71,958 | 6 | pass |
| `power-cut` | 5 | steady | 4014 | 4 | 64,893 | 6 | pass |
| `relays` | 3 | auto | 4025 | 4 | 126,135 | 12 | pass |
| `relays` | 5 | steady | 4026 | 4 | 91,165 | 12 | **Receipt, Expiry**: 14 ms (5) |
| `replay` | 3 | steady | 4052 | 8 | 117,385 | 2 | pass |
| `replay` | 5 | auto | 4057 | 8 | 90,186 | 2 | **Expiry**: expiries were 1.2 s late (7) |
| `returning` | 3 | auto | 4043 | 4 | 203,412 | 8 | pass |
| `returning` | 5 | steady | 4044 | 4 | 152,451 | 8 | pass |
| `roster` | 3 | auto | 4035 | 4 | 32,402 | 5 | pass |
| `roster` | 5 | steady | 4036 | 4 | 25,375 | 7 | pass |
| `site-chaos` | 3 | auto | 4009 | 4 | 87,981 | 140 | pass |
| `site-chaos` | 5 | steady | 4010 | 4 | 86,439 | 154 | pass |
| `site-nodes` | 3 | auto | 4023 | 4 | 115,823 | 10 | pass |
| `site-nodes` | 5 | steady | 4024 | 4 | 125,405 | 10 | pass |
| `site-returns` | 3 | auto | 4047 | 4 | 64,999 | 1 | pass |
| `site-returns` | 5 | steady | 4048 | 4 | 43,415 | 1 | pass |
| `site-split` | 3 | auto | 4027 | 4 | 42,461 | 3 | pass |
| `site-split` | 5 | steady | 4028 | 4 | 53,998 | 3 | **Available, Relays**: one refusal, 2.5 ms early (6) |
| `sites` | 3 | auto | 4007 | 4 | 142,944 | 6 | pass |
| `sites` | 3 | steady | 4008 | 4 | 174,829 | 6 | pass |
| `snapshots` | 3 | auto | 4017 | 4 | 74,795 | 28 | pass |
| `snapshots` | 5 | steady | 4018 | 4 | 59,994 | 23 | pass |
| `staged` | 3 | auto | 4041 | 4 | 29,955 | 0 | pass |
| `staged` | 5 | steady | 4042 | 4 | 27,754 | 0 | pass |
| `staged-faults` | 3 | auto | 4001 | 4 | 0 | 0 | **no verdict**: a node was still loading after 80 s (1) |
| `staged-faults` | 3 | steady | 4002 | 4 | 87,132 | 25 | **Progress**: the leader applied nothing for 5.1 s (1) |
| `staged-faults` | 5 | auto | 4003 | 4 | 44,911 | 23 | **Recover, Blocking**: a server refused for 6.0 s after a power cut (1), and checks waited for 4.6 s (4) |
| `staged-faults` | 5 | steady | 4004 | 4 | 81,742 | 25 | **Recover, Blocking**: a node loaded for 33 s (1), and checks waited for 4.2 s (4) |
| `staged-twice` | 3 | auto | 4061 | 4 | 0 | 6 | **Recover**: the node was not back after 30 s, or at the end, so no answer was judged (1) |
| `waves` | 3 | auto | 4033 | 4 | 76,731 | 5 | pass |
| `waves` | 5 | steady | 4034 | 4 | 63,816 | 5 | pass |

`burst`, `offboard` and `mass-expiry` ran on only one clock, for lack of time. A first attempt at 50 of these started no member, because `nft` was not installed.

## The first runs with the stall mended

This build is `1598ff51` with the mend of the leader's stall, and without LTO. It repeats the four failed seeds. In `staged-twice`, one node is killed again soon after it is back.

| scenario | nodes | clock | seed | cores | decisions | faults | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `staged-faults` | 3 | auto | 4001 | 4 | 69,081 | 26 | **Blocking**: checks waited for 3.9 s (4) |
| `staged-faults` | 3 | steady | 4002 | 4 | 81,751 | 25 | **Receipt, Expiry, Blocking**: 1 ms (5), and a check waited for 3.3 s (4) |
| `staged-faults` | 5 | auto | 4003 | 4 | 34,063 | 23 | **Receipt, Export, Expiry, Staged**: 2 ms (5), and an export in between had that grant |
| `staged-faults` | 5 | steady | 4004 | 4 | 71,879 | 25 | **Available, Recover, Wait, Lease, Blocking**: a node was not ready after 30 s (1), servers refused until 5.9 s after their faults, and checks waited for 5.2 s (4). Three slow writes followed our debugger's pause of that node |
| `staged-twice` | 3 | auto | 4061 | 4 | 59,907 | 2 | pass |

No leader stalled. The node that came back late had been killed inside an entry, and its stacks confirm the reading above: the machine's thread waited for the trail's before that suspect entry, and the trail's was walking versions.

## Missing servers

A script keeps sessions open and never confirms their end. It reboots 5 nodes and excuses 2, strikes off `unknown-servers`, and then freezes, strikes off and thaws a near server and a distant one. It expects a verdict at each of 28 steps.

| build | result |
| --- | --- |
| `1598ff51` | No verdict: the script misspelt a field of `strike-off`. |
| `1598ff51`, on the cores of `together-crowd` | No removal was wrongly `verified`. One was needlessly `unverified` just after a strike-off, and receipts then counted up to 6 unheard servers of 4. That fits [the new names of stalled servers](../bugs/new_name_spoils_verdicts.md). |
| `fa7d0aee` | All 28 verdicts were right. |

## What this does not show

A frozen process keeps its clock, so no run pauses or reverts a machine. Killing a process loses no unsynced write. No worker shares a proof among checks, no SDK takes a hold, and nothing is restored or undone. PostgreSQL never fails, and the feeds reach the nodes past every cut.
