# One budget for each caller

**Decision.** The HTTP server charges each caller for all the memory that their requests and replies hold, in bytes. It does so outside the router, so
no route can forget to. [SECURITY.md](../docs/quotas.md#one-budget-for-each-caller) has the limits.

**Status: stands.** The write window that [a lock-out had to pass](#a-lock-out-behind-large-requests) has since been [removed](one-control-loop.md#what-each-mechanism-is-worth).

## The problem

Three reviews in a row found ways to exhaust a node, because each fix had bounded one pool. By [the review of a6aca4c](review-of-a6aca4c.md), a stranger took a node to 3 GB with unread replies,
a suspended token counted as signed in, an auditor's unfinished bodies made 234 of 238 deactivations fail, and her exports kept `backup` out after her dismissal.
A node had 4 pools for bodies, 2 for downloads, 1 for watchers, 1 for followers, and a count of anonymous replies. None knew who held what, and a route had to remember to use them.

## The options

Only the chosen ones were built. The others lost on argument.

| question | option | verdict |
| --- | --- | --- |
| Where to charge | In each route | That is what had failed. |
| | In a layer of the router | The console's routes were merged outside the layers, and a burst of 20,000 would have its tasks before it was charged. |
| | **In the connection's service** | Chosen. The token is looked up there, without waiting. |
| How to share a pool | A fixed quota | 10,000 administrators times room for an import is no bound. |
| | Evict whoever holds most | It would cut off honest writes, whose outcome is then unknown. |
| | **Hold no more than is left free** | Chosen: a switch's dynamic threshold. Each greedy caller halves the rest, so each caller also has 256 KiB, and operators have their own pool. |
| Which stranger to evict for memory | The oldest | One connection can ask for 64 MiB in milliseconds, and would evict everybody who is still shaking hands. |
| | **The oldest of those who hold most** | Chosen. For a place, it is simply the oldest. |

A request is known to be protective only once its body has been read. So the reserve of memory is for every small request, and the lanes of admission control are for protective ones.

## What was not obvious

- **A refusal is a reply too.** A client over its budget could pile up 429s. They are charged as a stranger's, so it ends by losing the connection.
- **HTTP/2 keeps a reply after its task has gone.** The charge is therefore owned by the reply's bytes. A reply with no body has none, and escapes flow control as well, so there a header owns it.
- **One suspension made a request urgent**, even beside 249,999 grants. Now every change must be protective, and the request small.
- **No node can keep the log short alone.** A quota at each of 3 nodes still lets 3 huge entries in. So long commands wait at the leader, outside the log.
- **A wrong guess: that an agent's workers are one caller**, since they share a token. The test of every route showed one hoarding worker turning the others' checks into 429s. Each connection is now a caller there.
- **An HTTP/2 body can wait unread in the connection's window**, so it is charged that 1 MiB, which is more than the reserve. If its caller cannot pay, a body of up to 64 KiB is now read at once, and costs what has arrived.
- **The code grew.** We expected one mechanism to be shorter than the pools that it replaced, but they had covered neither replies nor whose connection is whose.

## Measured

Debug builds, on 32 cores with a load average of 100 to 160, so times are rough. "Before" is from the review of a6aca4c.

| attack | before | after |
| --- | --- | --- |
| 2,400 connections with no token leave `/metrics` unread | 3 GB | from 68 to 197 MB |
| unfinished bodies: root's suspension | 8 s | under 0.1 s |
| unfinished bodies: deactivations that fail | 234 of 238 | 0 of 173 |
| a dismissed auditor's exports | read to the end, and `backup` fails | 0 of 12 end, and `backup` succeeds |

In another trial, an administrator sent requests of 250,000 changes back to back on 6 connections, and one alone took 4 s. Another's suspensions waited for a median of 4.9 s without
the leader's window (5 samples), and 1.6 s with it (9 samples). **The longest wait hardly moved**, from 8.0 to 7.5 s. [Release builds did not repeat that](#a-lock-out-behind-large-requests). As many large requests applied: 24 and 23.

`inforce-lab bench steady burst-singles hostile --servers 4 --workers 1 --grants 100000 --checks 2000`, for 6 or 10 s. The load on the machine moved these more than the change did.

| | without budgets | with them |
| --- | --- | --- |
| 20,000 single revocations, 3 runs | 1.4, 2.6 and 1.4 s | 3.0, 1.2 and 0.6 s |
| `steady`: wait p50 and p99 | 6 and 39 ms | 15 and 50 ms |
| `hostile`, with 3 hoarders at each node: wait p50 and p99 | not run | 24 and 85 ms, then 10 and 142 ms (`steady` in that run: 11 and 53). No check was refused |

The `impostor` of [admission control](admission-control.md#a-budget-for-each-name) is not of this class. It holds no memory and sends no request: it takes a lease with a stolen certificate and stalls, as an honest server may. It still holds the p99 at 859 ms.

## Measured with release builds

These are of 79d9c92, on 32 cores that were shared with compilers and other clusters. The machine was never idle.

### A lock-out behind large requests

With 3 nodes and 2 agents, one administrator sent requests of 250,000 changes back to back on 6 connections, for 10 s. Another sent suspensions to all 3 nodes at once, so the samples come in threes.
Every suspension succeeded, and the leader never changed. The last two runs had the quietest machine, with a load average of 21 and 25. Times are in seconds.

| the sender has | the large requests | 250,000 new grants alone | suspensions | median | longest |
| --- | --- | --- | --- | --- | --- |
| `change` | repeat the same grants | 1.5 | 95 | 0.15 | 0.6 |
| `change` | grant and revoke in turn | 1.5 | 24 | 1.1 | 2.2 |
| `change` | only revoke | 1.2 | 27 | 0.7 | 2.3 |
| a scope | grant and revoke in turn | 1.9 | 27 | 1.0 | 2.5 |
| a scope | only revoke | 1.8 | 27 | 0.9 | 1.5 |
| `change` | grant and revoke in turn | 1.2 | 37 | 0.7 | 1.6 |
| a scope | grant and revoke in turn | 1.3 | 29 | 1.1 | 1.4 |

So the longest wait is about 1 s more than one large request takes alone, or less. **It is not under 1 s**, even against a sender who has only a scope. The 7.5 s of the debug build did not recur, and its cause is still unknown.

Reading for that cause found another way to wait. While the fleet lags, a large request fills [the write window](overload.md#slowing-the-writers) alone. A lock-out had a line of its own, but had to wait for the window
to empty, and then raced the next large request for it. Lock-outs now have their own window, so that a flood of them is still slowed. A unit test shows the case. The figures above are from before that change.

### One large request at a time

The leader had let the next long command in as soon as it had applied the last one itself. Followers and agents were then still busy with that one, so a lock-out could wait for two or three.
**The leader now keeps the room until the command is in force**, or for 2 s if a server is silent. A lock-out then waits for one. Waiting for none would take splitting a request, which must apply at one position.

The test is the one above, granting and revoking in turn, with release builds. The load average was 53 to 100, and in the last four pairs the cluster had 24 of the 32 cores. Times are in seconds.

| the sender has | before: one request alone | median | longest | after: one request alone | median | longest |
| --- | --- | --- | --- | --- | --- | --- |
| `change` | 1.1 | 1.2 | 1.9 | 2.6 | 0.9 | 1.5 |
| a scope | 2.3 | 1.9 | 2.5 | 2.4 | 0.6 | 1.4 |
| `change` | 1.4 | 0.5 | 2.2 | 3.3 | 0.9 | 3.1 |
| a scope | 1.1 | 2.8 | 8.3, and a 503 | 2.0 | 1.3 | 2.4 |
| `change` | 3.0 | 2.1 | 4.1 | 1.6 | 0.7 | 1.8 |
| a scope | 1.3 | 1.0 | 4.2 | 1.3 | 0.4 | 0.9 |

The longest wait is now about what one request takes alone, and no longer up to several times that. **It was under 1 s in only 1 run of 6**, and we have no figure from an idle machine.
Fewer large requests get through: 58 in these runs, against 80. An import of 6 million grants took 11.7, 13.3 and 20.9 s, against 17.4, 10.9 and 19.1 s, so the noise hides any cost there.

### What budgets cost

Three alternating runs of each build, with 3 nodes and 2 agents, at a load average of 70 to 100. Other work moved the elapsed times by a factor of 3, so **only the CPU times can be compared**. They show no difference beyond their scatter.

| | a6aca4c | 79d9c92 |
| --- | --- | --- |
| `inforce import` of 2 million grants, s | 5.7, 8.4, 5.6 | 9.7, 3.1, 8.8 |
| the nodes' CPU time for it, s | 19.6, 18.8, 19.5 | 19.4, 19.8, 20.6 |
| `POST /v1/check` at an agent, on 1 connection: p50, µs | 176, 65, 76 | 75, 177, 68 |
| the same on 16 connections: checks a second | 6,867, 5,100, 3,670 | 4,797, 4,855, 3,800 |
| and the agent's CPU time for each, µs | 38, 32, 42 | 31, 42, 42 |

### The hostile benchmark misses its target

The target is a p99 within twice that of `steady`, and no refusal on a healthy server. This is `inforce-lab bench steady hostile --servers 20 --grants 100000 --seconds 10`.
Each build ran its own attackers, so only 79d9c92 met the hoarders. Seeds 1 to 3 alternated between the builds. Waits are in ms, and misses are in bold.

| seed | a6aca4c: p99 of `steady`, `hostile` | its longest | 79d9c92: p99 of `steady`, `hostile` | its longest |
| --- | --- | --- | --- | --- |
| 1 | 43, 43 | 75 | 7.5, **75** | 173 |
| 2 | 8.2, **42** | 82 | 52, 46 | 128 |
| 3 | 25, 25 | 40 | 11, 16 | 31 |
| 4 | | | 5.8, **36** | 134 |
| 5 | | | 11.5, **71** | 166 |

No check was refused, stale or wrong in any run. But **the p99 missed in 3 runs of 5**, and where `steady` is over 20 ms, a pass says more about the machine than about the attack.
In those 3 runs, the longest wait is 100 ms over the p99, as it would be if all writes had stalled once, for 130 to 170 ms. [The cause is below](#what-stalled-the-hostile-benchmark). In the first run, the hoarders took the 3 nodes from 239 to 1,440 MiB in all.
Three more runs of `hostile` alone, meant to catch the stall, had p99s of 51, 28 and 20 ms, and longest waits of 121, 49 and 41 ms.

### What stalled the hostile benchmark

The stall came 8 to 9.5 s into the attack, and on a tmpfs too. `perf` showed the leader's Raft thread in `madvise` for 130 ms. The hoarders' unfinished bodies had timed out, and the allocator
gives freed memory back on whichever thread next frees a page. **A node now does that on a thread of its own**, every 4 s. Agents do not, and we have not looked for the same stall there.

Our first guess was another stall, which is real but shorter. Linux doubles a process's table of open files as it fills, and each time every thread that opens a file sleeps for 15 to 47 ms.
That included the threads for leases, whenever many links arrived. A node now sizes the table when it starts. One run also had a sync of 150 ms, on a disk that others were using.

These are alternate runs of the command above on a tmpfs, at a load average of 130 to 148. Waits are in ms.

| seed | before: p99 of `steady`, `hostile` | its longest | sleeps for the table | after: p99 of `steady`, `hostile` | its longest | sleeps for the table |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 27, **75** | 157 | 23 | 33, 52 | 77 | 0 |
| 4 | 24, **85** | 183 | 21 | 34, 53 | 73 | 0 |
| 5 | 23, **60** | 89 | 24 | 7.3, **43** | 68 | 0 |

The single stall is gone. The last run still missed its target, so that is not yet shown to hold on an idle machine.

## The allocator's delay

The attack on every route failed once in 3 runs, when the node had grown by 805 MiB against a limit of 768. Its 7 callers attack one after another, and
the peak of the process counted 2 attacks of about 410 MiB each, because the allocator had not yet given the first one's memory back.

We first gave each attack a new node. A second reader found that this would miss a leak after a disconnection, and asked for a check that the memory comes back.
That check alone is enough, so the test keeps its one node and its limit, and waits for the memory between callers. In 8 runs the node then grew by at most 430 MiB.
Attacks that follow each other at once still take a node above one caller's budget for some seconds, within the node's own bound.

## Fine points of release 0.4

- **The state's estimate** counts 8 bytes for each expiry. Each SCIM user adds her name's length plus 54 bytes, as room for her deactivation. The request that crosses the ceiling applies whole. A full state takes any SCIM request that adds nothing. From 17,000 MB or 251 million names, it takes only removals and SCIM's deactivations.
- **Allowances.** Requests that are already on their way can exceed an allowance, and a dismissal resets it. A request counts in the log for its length plus 64 bytes. A scoped administrator's request must fit even if all its names were new, which takes about 250 bytes a grant. What that administrator removes is credited back. An expiry counts for 200 bytes here. Once all expiries together take 87.5% of the ceiling, a scoped administrator can add them only from the extra 1 MB.
- **A caller's memory.** One caller may hold as much as stays free in its pool. Of that, messages of over 64 KiB may take 384 MiB at a node and 192 MiB at an agent. So a node's clients hold at most 2,112 MiB and an agent's 544 MiB, plus 256 KiB for each caller. A request counts about 7 KiB, a watcher 6 MiB or the size of its page, and an export or a backup 80 MiB. Each download or watch ends when its caller's right does.
- **What is not counted.** Each connection takes about 200 KiB more, and exports [can keep more alive](../docs/security-gaps.md#floods-and-exhaustion). Work in progress, such as parsing a large body, is not counted either, but [a question about access](../docs/queries.md) has a limit of its own. Only 2 jobs of each kind run at once, and callers take turns. Freed memory is given back after about 4 s.
- **Evictions.** Strangers may have 4,096 connections. When all are taken, a new connection evicts the strangers' oldest. If strangers have no more than an eighth, it evicts a connection of the caller who has the most. None is evicted in its first 250 ms.
- **CPU time.** An audit record takes time that grows with the memberships and tuples that its request removes, and no limit counts those.
- **An export** is cut off when it keeps alive the size of the state, or 64 MiB if that is more. All exports together keep no more than the oldest one does.
- **A scoped administrator's share** begins at 109 MB a day with the default ceiling. That is about 500,000 facts, whose expiry holds up changes to models for a few seconds, and many days' shares can expire together.
