# Waiting and neighbours

**Decision.** A check whose cache has just lost its lease waits for the renewal, for a *grace period* that counts from the lapse. If the application
has named other servers as *neighbours*, the check can ask one of them.

**Status: stands.** The grace period was 300 ms when this page was written, and is now 1 s: see [one control loop](one-control-loop.md).

A cache without a lease must refuse. This page is about what the *check* does next.

## The problems

- A lease of 100 ms rides out a stall of about 90 ms, where one of 500 ms rode out 315. No estimate foresees a first stall,
  so short leases would have turned stalls that nobody noticed into errors.
- An agent's crash or upgrade was 0.5 to 3 s of refusals on its server, while the servers beside it were current.

## Waiting

| option | verdict |
| --- | --- |
| wait 300 ms from the call | in an outage every check holds a thread for 300 ms, and the application stops too |
| wait until 300 ms after the region's deadline | our first idea, and wrong: a cache that is catching up zeroes its deadline, so the commonest brief lapse reads as an ancient one |
| **wait until 300 ms after the lapse**, kept in a word of its own | chosen. Like the reason, the word only explains: the deadline alone decides |

To answer within 2 ms of the renewal by polling, 9,600 workers on one machine would wake at least 4.8 million times a second, just when the
agents are short of CPU time. That is arithmetic, and we did not run it. We had believed that workers "cannot ask to be woken", since they cannot write to the region.
But a futex needs only read access. The agent wakes it at each new deadline, and never waits for anybody.
The agent's HTTP routes still poll, each millisecond, because their one thread must not block.

Node's `check` is synchronous, so it can either throw or block the event loop. It blocks: otherwise existing programs would see new errors.
`decideWaiting` waits on another thread. `/readyz` ignores a lapse within the grace period, or a load balancer would drop healthy servers.

## Neighbours

| question | choice | why not the other way |
| --- | --- | --- |
| who asks? | the handle | an agent that forwards is no help when it is dead, and a laptop has none |
| which client? | `ureq`, which blocks | `reqwest` brings a runtime, whose threads do not survive a fork. Connections are keyed by process id, or a child could read its parent's answer |
| who enforces K2? | the handle, from the reply's token | with `at_least`, a neighbour one range behind or after a restore would look like one that is down |
| ask several at once? | no, one after another | it would double the neighbours' load to save 250 ms once, when one is frozen |
| back off one that refuses? | yes | in an outage of the nodes, each check would become a request to every neighbour |

Caches trail each other by up to one range. So a neighbour may be behind the handle's last answer, and later the local cache may be behind the neighbour's.
Neither is a failure: the handle stays with the neighbour that answered last, and waits for one that trails it.

A dead agent cannot say why its lease lapsed. But it holds its region's lock while it lives, so a check that has been refused tries that lock.

## Believing a neighbour

**A neighbour is asked only while the own cache has no lease, must be of the same cluster, and is dropped if its position proves false. This stands.**
[The review of a6aca4c](review-of-a6aca4c.md) showed 3 defects with scripts. One lie about a position made a worker prefer the liar to its own healthy cache for good. A neighbour of another cluster was believed, and then barred the right one.
After `excuse --force`, running workers refused until the log had regained its length. We reasoned about the options below, and built only the chosen ones.

| question | choice | why not the other way |
| --- | --- | --- |
| What names a cluster? | The upper 32 bits of the origin, which a restore keeps | A separate id would have to travel in snapshots, checkpoints, regions and replies. The origin already does. Two clusters collide once in 4 billion |
| What if the leased cache is behind a neighbour's answer? | Wait for the grace period, and then refuse | Asking the neighbour again was the defect: it alone decides for how long the cache stays behind |
| When is a position false? | When a leased cache has stayed below it for `MAX_LEASE` and 0.5 s | By N2 a lease covers all that its node had applied `MAX_LEASE` ago. Any sooner would break K2 for an honest neighbour |
| Does the same timer settle a shortened log? | No. The agent marks the region that it leaves as diverged | See below |
| Which cluster has a handle with no cache? | That of its first answer | A setting would add an option to 5 SDKs, to guard against a list of URLs that is wrong from the start |

We first meant to drop any floor after that time, which would have settled `excuse --force` with no further code. But a leader can apply an entry, feed it to a cache, and die. If the other nodes then elect nobody, they go on
granting leases without that entry, and an agent that restarts is leased and behind for as long as that lasts, in the same history. So a floor has 2 parts, and the part that the own cache answered from falls only on proof of another history.
The same scene can make an honest neighbour look false, which [the guarantees](../docs/guarantees.md#not-promised) say.

The mark is lost if the agent restarts before it meets the shortened log. A new origin after every `excuse` that loses entries would cover that too, and would void the lost writes' tokens. But the nodes cannot always tell that they lost any.

An ordinary check reads one more word. We measured it in a release build with one grant, as the best of 5,000 batches, on a machine with a load average of about 50. Over 20 alternating runs the median was
207 ns before and 209 ns after, and the runs spread from 196 to 246 ns. The first version was about 8 ns slower. We blamed the extra word, but the cause was a second call of the reader, which kept the compiler from inlining it.

## Figures

All are rough: they were measured on a 32-core machine with a load average of 120 to 150.

- **The ordinary check** (release build, one grant, the best of 1,000 batches, 3 alternating runs): 238, 238 and 239 ns before; 251, 241 and 240 ns after.
- **From a renewal to the answer** (200 lapses, 3 runs): 32 to 51 µs at the median, 76 to 97 µs at p90, and 1.6 to 14 ms at p99.
- **`inforce-lab bench storm rolling-upgrade restart-empty --fallback --servers 40 --workers 4 --grants 200000 --seconds 12 --seed 3`**, in a debug build, once:

| scenario | unanswered, of 400,000 | by a neighbour | their p50 / p99 | healthy checks that waited or were refused |
| --- | --- | --- | --- | --- |
| storm | 0 | 26,483 | 0.07 / 16 ms | 0 |
| rolling-upgrade | 0 | 5,084 | 0.08 / 14 ms | 0 |
| restart-empty | 0 | 1,737 | 0.15 / 23 ms | 0 |

That p99 misses the target of 2 ms. In the same runs a worker started its checks 20 to 25 ms late at p99, so this machine could not have shown 2 ms.
With `--servers 200 --seed 4` no check went unanswered either. The p99 was 22, 21 and 5.0 ms, with workers 25, 23 and 1.3 ms late.

### On quiet machines

Release builds of `ef86f0f` on virtual machines of 8 cores, whose hosts stole next to nothing, with `--fallback` and 20 s a scenario. **No check went unanswered, and no healthy check waited or was refused.** The table has the p99 of checks by a neighbour, in ms.

| fleet | storm | rolling-upgrade | restart-empty |
| --- | --- | --- | --- |
| 16 servers, 60 million grants | 0.51, 3.2, 0.56 | 2.5, 1.8, 0.92 | 2.4, 4.7, 7.1 |
| 100 servers | 2.9, 2.6 | 10, 12 | 25, 29 |
| 300 servers, as crowded as 1,200 on 32 cores | 11, 10, 285 | 76, 36, 38 | 76, 52, 71 |

**The target of 2 ms is met only in 4 runs of the smallest fleet.** With 300 servers the cores are all busy, and a worker starts its own checks 9 to 29 ms late at p99; in the storm that gave 285, it was 168 ms late.
Checks fall back just while restarting agents load their state on the same cores. Neighbours on other machines would not share that load, but we have not measured them.
The neighbours' leases do suffer on the crowded machine: in a rolling upgrade the median grew to 161 to 249 ms, and the wait's p99 to 208 to 463.

## Which neighbours are believed, as built

| situation | what the handle does |
| --- | --- |
| The local cache has a lease, but is behind a neighbour's answer. | It asks no neighbour, waits out the grace period, and then refuses as `behind`. |
| That lasts 2.5 s, which is longer than any lease. | It takes the neighbour's position for false, answers locally, and never asks that neighbour again. |
| A neighbour belongs to another cluster than the local cache. | It asks the next, or refuses as `other_origin`. |
| A neighbour follows a restore that has replaced the handle's history. | It believes the answer. |
| A neighbour follows the old nodes, and the local cache or an earlier answer has left them. | It asks the next, or refuses as `other_origin`. |

The handle stays with the neighbour that answered last, and leaves one that fails alone for up to 2.5 s.

## Fine points of release 0.4

- **A false position.** The conclusion that a neighbour lied is wrong only if a majority of nodes has not applied the position within the 2.5 s. A handle with no local cache adopts the cluster of the first neighbour that answers, and cannot detect a false position. Once it has believed a false one, honest neighbours seem behind until you open the handle again.
- **The wait.** With neighbours, a check keeps trying until each has been failing for 1 s. The 5 s for a restarting agent do not count the time to free the old region and to read the checkpoint.
