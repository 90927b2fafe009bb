# Holds

**Decision.** A cache counts the holds that each entry takes away, and sends that tally ahead of its report. Tallies travel under their cache's name, and no report or vouch waits for a hold.

**Status: stands.** [The rules](../docs/rules.md) L1 to L7 state it, [a later page](missing-servers.md) adds L8, and promise 20 of [the guarantees](../docs/guarantees.md) follows from them.

## What was chosen, and what was not

| chosen | instead of | because |
| --- | --- | --- |
| A tally for each cache | sums inside reports and vouches | A cache that moves, or is heard through two relays, would be counted twice. |
| Rolls of the caches with holds, and a cover before the first hold | counting every fenced server as unheard | In a large fleet some server is always silent, so no receipt would ever be clean. |
| One stream for a process | a stream for each hold | 10,000 holds would need 40,000 heartbeats a second. |
| Filing a hold under the stretches of keys that its answer read | filing it under ids | Every write to a large group would check all its members' holds again. |
| Keeping entries apart only while some cache may have holds | always keeping them apart | A fleet without holds goes on applying joined ranges. |
| Permission in the server's certificate | a setting in the log | A relay can decide from the link alone. |

A node stops waiting for a closing hold after 1.25 s. Without that, a server that died in mid-close made every retry wait.

## Sessions that are left over

A receipt could be `verified` beside an open session in two ways. An unheard server did not count towards the verdict, and a hold counted only against the one entry that took it away. L7 closes both.

| option | verdict |
| --- | --- |
| Keep a fallen hold on the watchlist, and count it against each delta that touches it. | Offboarding somebody whose last grant has expired has no delta. |
| Count every stuck session against every removal. | One stuck application would spoil each receipt in the hospital. |
| Have the later write wait for the session. | Promise 20 says that no other write waits. |
| **Send a hash of each such session's subject, and let the node compare it with the request.** | Chosen. Only a request that names nothing but other people is cleared. |

Nodes forget a leftover 10 s after they last heard of it, so a server that dies spoils no receipt for long. An expiry's delta can look like a revocation's, which the first version overlooked: a hold now counts as expired if it rested on an edge whose time had come.

An unheard server had been left out of the verdict since some server is always silent. But only those with holds count, and only for 2 s. The lasting cost falls on a server so distant that no write waits for it.

## Nodes that disagree

Nodes gossip only sums. The first version took `closed` from the best-informed node and `unconfirmed` from a stale one, and so once reported 9,878 and 336 of 10,000 holds.
Now `unconfirmed` is the highest total less the highest `closed`. If that is none, but a node of the majority has some open, that node may be stale or may know of another cache.
The write gives it 250 ms to catch up, and then believes it. So `unconfirmed` errs towards doubt, and is exact only when the nodes agree.

That version still added the open holds to the highest `closed`, and an outside check saw one hold counted as both. Promise 20 was narrowed for a while, which was wrong.
The receipt now only divides the highest total, which is one node's and so has no hold twice: what is in dispute is taken from `closed`. Gossiping each cache's tally would be exact, but costs a message for each cache and pair of nodes.

## A write that was blamed for the next one's holds

An outside check with scopes saw three receipts say `unconfirmed: 1` of a write that took nothing, each just before one that did. A scoped server's range had one marker for each run of sections that were left out.
If that run reached into the next entry, the boundary between the two was lost, and they shared the blame. Markers now stand only for whole entries.

Entries that share the blame also judged a stale node's word differently: only the last one saw that another node had all the holds closed. Now each does.

## Nodes that may not know

Holds outlast their lease by up to 2 s, and a restarted node (N4) or a new roster (T4) outwaits only the leases. So a receipt could say that all were closed while a silent server had one open. That was first listed as a limit, and the simulation's judge excused it.

| option | verdict |
| --- | --- |
| A node vouches for nothing for 4 s after its start. | Every fleet pays 2 s more after a power cut. |
| Cover ends 0.4 s after the nodes were asked, whatever the lease. | Long leases and distant sites would lose holds, and rosters are not helped. |
| Writes wait until the nodes are sure. | Writes that take no hold away would wait for up to 2 s. |
| **A node says up to which position it is unsure.** | Chosen. No timing changes. |

A receipt prefers a majority that is sure, and waits 10 ms for one. Otherwise it counts a server as unheard, which is true as far as anybody can tell, or has no `holds` if no node has known of any.
That had been rejected because every new cluster's first receipts would lack `holds`. But nothing is held before the first request, so a node whose read index comes before that is sure.

## A stream that breaks

Its holds were dropped at once, although an application behind a proxy may learn of the break only by 1 s of silence. They now stay for that second and their `close_within_ms`, or until they are deleted.
The price is that a write just after a worker's crash waits, and is `unverified`. The agent cannot tell a crash from a broken connection.

## A costly hold

One hold for a subject in a million groups made its server refuse all checks for 1.2 to 2.5 s, in an outside check. It rests on 2 million stretches, which the cache's one thread files, and only the sum for all holds had a limit.
A hold of grants is now `too_complex` beyond 10,000 groups, roles or parents, which a walk of that length finds before the check is made.

## Figures

`inforce-lab bench holds` ran on 8 cores of a shared machine, without link-time optimisation. The first five rows have 500 writes a second that take no hold away, first with no holds and then with 10,000 a server.

| writes | median wait, ms | an agent's CPU, ms a second |
| --- | --- | --- |
| grants | 3.32, 3.41 | 55.0, 60.6 |
| grants | 2.46, 2.47 | 46.1, 50.3 |
| grants | 2.40, 2.86 | 43.9, 57.1 |
| grants | 3.49, 3.10 | 59.6, 59.7 |
| tuples | 2.63, 2.66 | 38.7, 41.8 |

Suspending a group with 2,000 sessions on 100 servers took 95 ms at the median and 168 ms at worst, against a target of 150 ms. Every receipt counted all 2,000.
What a fleet without holds pays was not measured. It is a byte in each request, grant and gossip message, and for each write one look at the nodes' word, under a lock.

## Mutants that random tests missed

3,000 seeds of the simulation missed a relay that covers holds before the nodes know of the cache (L1), and a cache that repeats no tally on a new link to the same relay. The oracle missed a hold that overlooks a departure.
Each now has a scripted test, and is in `xtask/mutants.toml`. Overlooking only the departure's mark changes nothing, since the same delta ends the set of renewals, on which the hold rests too.

## Fine points of release 0.4

Since 0.5, an agent forgets a session [only on evidence](evidence-of-a-sessions-end.md), whatever the first two points say of restarts, room, time and closed streams.

- **A session that is left over.** If an expiry, a reload or an earlier write has taken the hold away, its session counts against each later removal or lock-out of that person, even after a rename, or of any group, userset or link, and against each change to a role or a model. Beyond 100 such sessions on a server, the rest count against everybody's. The agent forgets such sessions when it restarts or needs room for new holds, or when their process exits or closes its shared stream. If it can see neither, as with a single hold at its HTTP port, it forgets after 1 hour.
- **A shared stream.** At the agent's HTTP port, streams can take three quarters of the connections, and a further one gets a 429. For many holds, open one stream with `POST /v1/holds/streams`, and give each request its `stream` and a number of your own as `tag`. A revocation repeats the tag, and may arrive before `held` does. If the stream breaks or falls silent, end all its sessions at once, and delete their holds. Keep a silent stream open until they have ended. If it has closed, then for up to 1 s more than `close_within_ms`, a write that takes an undeleted hold away counts it as `unconfirmed`.
- **A server's first hold** since it was cut off also waits for an entry in the log, and fails if the server cannot reach a node.
- **What counts as a removal**, when a node cannot tell what became of the holds: every change, unless it provably only gives. So does a tuple with a condition, and a `join` or a tuple that leads to a suspension or a block.
- **`unconfirmed`** is exact only if all nodes have heard the same. A request does not wait for the sessions in `revoked_earlier`.
- **`servers_unheard`.** These servers have holds, and were fenced out before they had the request, or had to load afresh because it changed a binding in their scope. For up to 4 s after nodes restart or the roster changes, and in a retry of a request from before a change of roster, it is at least 1 if there may be such a server. They make a removal, a lock-out or a change to a role or to a store's rules `unverified`. Only a request that may end sessions counts `servers_missing`.
