# Hearing of a restore late

**Decision.** A cache or a relay that has been away asks every address before it serves again, and the nodes of a restore seek out the ones that they have replaced. The rules are [H5 and H7](../docs/rules-histories.md). Status: stands.

## The problem

The founding wait protects only those that run and ask throughout it. [A server that was away](bugs/stalled_server_misses_restore.md) raced the old nodes against the new, and one that could not reach the new nodes depended on other servers to retire the old.

## The options

| option | verdict |
| --- | --- |
| The founding waits for every server that the backup knows | A dead server would block the restore, and a new one is in no backup. |
| Wait for every listed address, for as long as it takes | One dead node would stop every server that starts, against promise 16. |
| Wait 3 s for every address | A frozen or unplugged member would cost each start 3 s. |
| **3 s for addresses that the log does not name, and 250 ms for the rest** | Chosen. Old nodes can serve only with a majority of their own addresses, so most new nodes are at others. |
| A roll call after every lapse of the lease | A cache that runs is asking already. In a large site it would bring back [the stampede](bugs/caches_stampede_the_nodes.md). |
| Notice an absence only by one long gap | A starved process has many short ones, and a paused guest has none. So lateness adds up, and a jump of the nodes' clocks counts too. |
| **New nodes dial the old ones** | Chosen, although [founding records](founding-records.md) had rejected it. It is the only help for a server that reaches no new node. Its price is that a restore which is wrongly called real retires production as soon as it reaches it. |
| Old nodes hold for an operator after any long outage | It would end unattended recovery from a power cut, which is promise 18. |
| Old nodes wait a few seconds after an outage | Not built. Every outage would last that much longer for all checks, and the wait is still only a guess at how soon a new node can dial. |

## What no design can avoid

Take old nodes that have heard from nobody who knows of the restore, and a server that has not either. Every message that they have seen is one that they would see after a plain power cut, with the spare machines switched off.
After a power cut they must answer within 5 s, with no operator. So they answer here too, and only a message from somebody who knows can stop them. That covers a server without its data, one that starts late, and a worker that believes such a neighbour.

Every party that knows now sends that message unasked, so what remains needs the server to reach no new node within 3 s. It then lasts until any new node, relay or informed server reaches most old nodes.

## Starved on purpose

[A soak](runs/promise-checks.md#the-soak) once had 8 stale answers from old nodes that retired late. With both rules, three runs of `inforce-lab verify --servers 4 --checks 8000 --writes 100 --restores --duration 190s --nodes 5 --clock none` shared 2 cores, in a debug build.

| seed | checks answered | of those, that a replaced history or a rehearsal would answer otherwise | refused | verdict |
| --- | --- | --- | --- | --- |
| 11 | 14,599 | 4,854 | 389,894 | passed |
| 21 | 4,880 | 1,524 | 328,089 | **failed** `Evidence` |
| 31 | 5,531 | 1,751 | 333,803 | **failed** `Evidence` |

None broke `Fresh` or `Retired`, as seed 21 had on a1a4c50e. The two failures say that the cores were so starved that no check was owed an answer. Seeds 11 and 31 had the soak's scene.
Only 1 of 11 such runs was stale before, so three prove little. A server that is cut off from the new nodes still depends on how soon they reach the old ones.
