# One budget for each caller

**Decision: the HTTP server charges whatever a client makes it hold to that client's caller, in bytes, around the router. It stands.**
[SECURITY.md](../SECURITY.md#one-budget-for-each-caller) has the limits.

## The problem

Three reviews in a row found ways to exhaust a node, because each fix had bounded one pool. By the review of a6aca4c, a stranger took a node to 3 GB with unread replies,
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
the leader's window (5 samples), and 1.6 s with it (9 samples). **The longest wait hardly moved**, from 8.0 to 7.5 s, and we have not found out why. As many large requests applied: 24 and 23.

`inforce-lab bench steady burst-singles hostile --servers 4 --workers 1 --grants 100000 --checks 2000`, for 6 or 10 s. The load on the machine moved these more than the change did.

| | without budgets | with them |
| --- | --- | --- |
| 20,000 single revocations, 3 runs | 1.4, 2.6 and 1.4 s | 3.0, 1.2 and 0.6 s |
| `steady`: wait p50 and p99 | 6 and 39 ms | 15 and 50 ms |
| `hostile`, with 3 hoarders at each node: wait p50 and p99 | not run | 24 and 85 ms, then 10 and 142 ms (`steady` in that run: 11 and 53). No check was refused |

The `impostor` of [admission control](admission-control.md#a-budget-for-each-name) is not of this class. It holds no memory and sends no request: it takes a lease with a stolen certificate and stalls, as an honest server may. It still holds the p99 at 859 ms.
