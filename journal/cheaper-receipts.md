# Cheaper receipts for bursts

**Decision.** A receipt asks once whether a subject has a kind of edge before it searches that set, spells a typed name without allocating, and keeps sets of ids as bits. No verdict changes.

**Status: stands.** The aim was several times less, and we reached 1.8 times.

## The problem

The fuzzer allows the receipt of 250,000 offboardings 8.3 s of CPU time in the tests' build. It took 8.8 s in CI, and 8.6 to 9.0 s on a crowded machine. The benchmark's overload, with 5 million changes, and `verify-large` also spend a third of their time on receipts.

A profile showed no single cause. Each `revoke_all` of `user:17` makes about 25 lookups of names and 20 searches of sets, nearly all of them empty. It does all of that for `17`, and again for `user:17`, which nothing mentions. Telling whether the name is anybody's took 41%, and the preview 34%.

## What each change gains

The figures are shares of that budget, on 6 cores of a crowded machine. The last three rows ran side by side, three times. The old build passed twice in six runs.

| build | share of the budget, % |
| --- | --- |
| before | about 100; the failures took 104 to 108 |
| one read for empty sets, no second look at a state that gives the subject nothing, no allocation in `also_covered`, and the overlay's emptied sets as bits | 67, 68, 63 |
| **and the batch's too, fresh names by their place, and names fetched a stride at a time** | 54, 60, 53 |
| the second row, with the ledger, index and model at `opt-level = 2` | 62, 59, 58 |

## What failed

- **A higher optimization level for the tests' build.** We expected half. It gave a tenth, and `verify-large` failed with it as before.
- **Remembering the evaluator's seeks.** The fuzzer's bursts of 4,000 deleted memberships use up their 2 million seeks, and we took most for repeats. With a table of 25,000 they took up to 88% of their budget, against 76% without. It is in [attempts](attempts/remembered-seeks.patch).

## What is left

Those bursts take 50 to 76% of their budget, and every other case under half. The fuzzer prints each that takes over a quarter, with `--nocapture`.

The offboardings' profile is flat. About a quarter of the rest is for the typed name that nothing mentions. We left it, since a later change of the same request can bring that name.
