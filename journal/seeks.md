# The cost of a seek

**Decision.** The layout (*shape*) of a node of a set's tree is packed into one word, and a search within a set (a *seek*) keeps its cursor in
registers. With one change to the ledger, that won back most of what checks and bursts had lost since a6aca4c.

**Status: stands.** Bursts were still slower than at a6aca4c when [last measured here](#on-a-quiet-machine).

## The problem

On a quiet machine, with `inforce-lab bench models --tuples 1000000 --seed 1`, the hospital's check had gone from about 2.4 to 2.9 µs, and a burst of 20,000 deletions took 10 to 15% longer.
[Linear checks](linear-checks.md) had counted instructions, and found about as many as before. But a count shows no stalls.

## The profile

These are samples of `perf` at 5 kHz, in the hospital's checks, with the three builds running at once. One run each:

| | a6aca4c | before | after |
| --- | --- | --- | --- |
| seeking in a set, with the functions that it calls | about 4,200 | about 4,900 | about 2,600 |
| all of the index and the worker | 27,372 | 33,740 | 27,693 |

Functions that did not change also differ by 10 to 20% between the last two runs, so only the first row is clearly ours. Over half of a check is waiting for memory.

- **A seek.** [Deadlines](large-removals.md) made the cursor larger, and lent it to the function that passes ended keys. The disassembly showed three calls in each seek, and several copies of the cursor
  through the stack. A shape was six separate bytes, which were stored in pieces and loaded whole. Now a shape is one word, the seek is one function, and the rare path borrows a copy of the cursor.
- **A burst.** The rule that a write never drops a condition parsed every tuple again on the log's thread, and looked up its label. Only writes are judged by it, so a request that only deletes now skips it.

We also suspected the receipts, the state's size and the steps for tombstones. None stood out in the profile, and we changed none of them.

## The result

Each figure is the median p50 of 12 rounds, in 4 runs with one node and one server for each dataset. The three builds ran at once, under a load of 25 to 40 on 32 cores.
A figure's slowest round took 1.1 to 2.1 times as long as its quickest, so a difference of 5% tells nothing. The two changes were not timed apart.

| dataset | a check at a6aca4c, µs | before | after | 20,000 deletions at a6aca4c, ms | before | after |
| --- | --- | --- | --- | --- | --- | --- |
| grants | 0.78 | 0.80 | 0.83 | 65 | 74 | 70 |
| direct | 1.15 | 1.12 | 1.06 | 75 | 87 | 78 |
| hospital | 3.16 | 3.61 | 3.15 | 72 | 81 | 75 |
| github | 2.62 | 3.04 | 2.54 | 69 | 80 | 72 |
| gdrive | 2.08 | 2.56 | 2.25 | 75 | 81 | 71 |

## On a quiet machine

We then ran `bench models grants direct hospital github gdrive --tuples 1000000 --seed 1` on 32 idle cores, with 3 nodes: a6aca4c and bd3fc7e in turn, 3 times each.
A check's figure is the median (and the worst) p50 of 9 rounds. A burst's figures are each run's p50.

| dataset | check at a6aca4c, µs | at bd3fc7e | 20,000 deletions at a6aca4c, ms | at bd3fc7e |
| --- | --- | --- | --- | --- |
| grants | 0.53 (0.73) | 0.51 (0.64) | 75, 76, 71 | **92, 89, 90** |
| direct | 0.88 (1.27) | 0.89 (0.97) | 97, 102, 95 | 102, 116, 111 |
| hospital | 2.43 (3.21) | 2.54 (3.66) | 104, 95, 90 | 108, 109, 105 |
| github | 2.48 (3.22) | 2.22 (2.90) | 102, 98, 89 | 100, 102, 93 |
| gdrive | 1.86 (2.45) | 1.83 (2.36) | 103, 102, 95 | 101, 109, 104 |

## What is missed

- Checks are level with a6aca4c, but **bursts are slower**: by 19% for grants, and by 2 to 14% for tuples. We did not profile a burst of grants.
- A request that writes tuples still parses each one once more than it did.
- The code is about 30 lines longer, for the shape's accessors.
