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

**It then failed on an idle machine too**, in 4 runs of 4, on 32 cores of a Xeon whose host withheld about a quarter of what it used. The large requests took 3.9 to 5.4 s. Retiring a model and deleting a store counted as removals, so they were never held back, and spoilt plan after plan.
They now wait as additions do, for 500 ms at most, and from the first spoilt plan on. That is a trade: an offboarding matters more than tidying up, and lock-outs wait behind its one entry if it starves. Removals of facts and rollbacks still never wait.
The tests' build also optimizes the index and the ledger fully. With both changes the next run passed, with a longest timed wait of about 2 s, but one request that met a fault still took 4.2 s. We did not time the two changes apart.

**What would mend it.** A plan could ignore the stores if its subjects hold no tuples. That helps this load, but few real offboardings, and a mistake there gives a wrong answer. Planning again only what was touched [was turned down](../starved-requests.md#the-options).
