# Slow plans of a large request delay small writes

**State: open.** It has no test of its own. `verify --seed 12 --large 50000 --only server` shows it on a crowded machine, in the tests' build.

**How it shows.** Either the large request waits 3.6 to 4.5 s against a bound of 3.25, or a few small writes wait 365 to 430 ms against 360.

**Cause, from traces of the job and profiles of the nodes.** Both bounds are on work for one core, which takes 1.7 times as long when the machine is crowded.

| part | crowded |
| --- | --- |
| one plan of 50,000 changes, for which additions are held back (G6) | 220 to 300 ms, where [an earlier trace](../guards.md#who-waits-for-a-spoilt-plan) had 130 |
| plans for one request, in 3 traced requests | 5, 7, and 10 followed by one entry (G7) |
| that one entry, for which every write waits | 440 ms |
| the receipt, which only the request's own reply waits for | about 1.4 s |

A longer plan meets more of the removals that are never held back, so slowness also multiplies the plans. The last request of a run is the usual victim only because the others meet a fault of a node, and are not timed.

Of the 6 spoilt plans that we traced while additions were held back, 5 met a change to a store. The request has no tuples, but any `revoke_all` counts as reading every store. Plans also met a suspension, a role that was emptied, or a name that fell out of use.

**What changed.** [The receipt and the plan are cheaper](../cheaper-receipts.md), and the stage now runs with most of the machine to itself. Its bounds, load and seed are as they were.

**What would mend it.** A plan could ignore the stores if its subjects hold no tuples. That helps this load, but few real offboardings, and a mistake there gives a wrong answer. Planning again only what was touched [was turned down](../starved-requests.md#the-options).
