# One scheduler for writes

**Decision.** The leader has one scheduler, without I/O and outside `log`. It has four lanes, each with two windows that follow the measured delay. An entry is let in with the fuel that it is charged for, so nothing predicts what a request costs.

**Status: stands.** It replaces the gates and rests of [one budget for each caller](budgets.md). [Cheaper single writes](cheap-writes.md) has the figures for throughput.

## The problem

A write passed up to 20 gates, with 7 meanings of "large", because one entry could take a second. Even so, 250,000 changes held a lock-out for 0.3 to 0.6 s, and two bugs were open:
[a costly lock-out waited for one of each other caller](bugs/costly_lockout_waits_for_other_callers.md), and [a paced write waited for a slow server twice](bugs/paced_write_waits_twice.md).
[Staging](staging-rules.md) bounds each entry. What is left is to decide the order of bounded entries, and how many may be on their way.

## Where it runs

| option | verdict |
| --- | --- |
| On each node, for its own requests | Our first plan, since it needs no new message. But five nodes would put five windows ahead of a lock-out, and a stage's last entry needs the log to be drained, which only one place can do. |
| In `log`, as before | It would have to know lock-outs, callers and stages. |
| **On the leader, behind an intake** | `log` only carries a submission there, and an answer back, and reads neither. |

A large request also goes to the leader whole, on a connection of its own. So its sender may die, and nothing needs to time a silent sender out.

## What an entry is charged

The scheduler cannot know what a short request will cost: that depends on the state at its position.

| option | verdict |
| --- | --- |
| Charge by size, and give every entry the same fuel | By calculation, 5,000 short requests that each burn 3 ms would put 15 s ahead of a lock-out. |
| Charge every entry the most that it may cost | A window would hold a few single writes. |
| Charge afterwards, for what was spent | The flood is in the log by then. |
| **Give fuel in proportion to the charge** | A first attempt has 500, and 100 for each change. If that runs out, the second has all 50,000 and is charged for 2,000 changes. The third is staged. |

The price is one or two more round trips for a request that needs a search. A first attempt can still cost about 7 times its charge.

## The windows

One window is not enough. What the log has yet to apply must be little, or a lock-out waits for it. But a burst of 20,000 single revocations must be let in whole while a slow server holds it out of force, or it waits twice.
So each lane has one window for each stretch. For small writes the second is fixed at 24,000 changes.

The figures are from the model in `scheduler/tests.rs`: a log that applies 800,000 changes a second, and one site's line.

| rule | without it | with it |
| --- | --- | --- |
| The size is the measured rate times the delay, plus a little for queues | 4 pieces at a time take 9 s for 250 pieces at a round trip of 150 ms (calculated) | under 1 s, and a lock-out waits under 160 ms |
| The delay is the mean of work that went nearly alone | On paper, the least delay would take a feed's jitter for a queue, and the window would stay at its floor | |
| Queues may hold 20 ms on the way to the caches, or twice the jitter | We first allowed 3 ms. With a delay that varies by 30 ms, 250 pieces took 1.48 s, and the benchmark `overload` timed out on a busy machine | 0.59 s, together with a floor of 4 pieces in the log and not 2 |
| While the first entry on an empty stretch is late, its age counts as the delay | A server that turns slow is waited for once to measure it, and once more | with a lag of 1.33 s, a burst takes under 1.5 s |
| At most 24 pieces go onto an empty stretch | On a line of 30,000 changes a second at 150 ms, the first guess of the rate put over 1 s ahead of a lock-out | 0.92 s on the first request. With the first allowance, later ones reached 0.39 s as they start, and then 0.24 s, of which 0.19 is the line's own |

We had expected the last row's later requests to stay at 0.24 s throughout. They do not, because a whole window leaves at once. Pacing the first window would mend that, and was not built.
A server that turns slow in the middle of a large request can still be waited for twice by that request, and by other bulk.

## Pacing has a limit

At first a staged request went at the pace of the slowest line to its end. With one server at 600 kB a second, a request of 10 MB then took 17 s, and a burst of revocations waited 16 s for the stage. That broke promise 5.
No design keeps both that promise and such a line empty. The promise goes first, so pacing ends 1 s after a request's arrival. That also frees a queue of large requests from the caches' round trips.
Requests that are not staged, such as an import's, are paced throughout.

## What cannot be staged

A change to a model, and a provider's request that moves many facts, are still one entry. The leader lets in one at a time. If it took over 20 ms, the next waits until it is in force, since the caches may need as long.
That is measured and not predicted, so a short model does not wait behind a burst. The provider's case is [an open bug](bugs/one_request_holds_the_log.md).

## Expiries

The leader sets a timer for the next expiry, and sets it again when an earlier one is granted, or after 200 ms in case the clock was stepped. It used to poll every 50 ms.
It also used to propose expiries blindly while one long batch hid what was due. That is gone with the long batches.

## Fine points of release 0.4

- **The second lane** has requests that have only `revoke`, `revoke_all`, `suspend`, `leave`, `unset_parent` and `delete_tuple`, and SCIM's removals of members, unless they are staged. SCIM's deletions of users go in the first.
- **A staged request's pace** is the slowest server's for only 1 s from its arrival. If it has queued behind others, it then goes at the pace of the median server, for up to 2 s of its turn.
- **An overtaken request.** If another write changes what a staged request depends on, the leader works that request out again, and writes that give access may wait for up to 500 ms meanwhile. After 10 tries it logs the request as [one entry](../docs/limits.md#what-one-request-can-cost), so no stream of writes can keep it from applying.
