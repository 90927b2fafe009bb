# Judging a removed link once

**Decision.** The receipt of a removed link asks about the people who could still have access, and not about everybody who had it.

**Status: removed**, and kept as [a patch](attempts/links-judged-once.patch). The fuzzer's receipt of 4,000 deleted links with names of 1 KiB took 1.9 s against a budget of 1.1, and 0.66 s without it. Charging three steps for each name that it returned changed nothing. Listing the userset first mended that case, and three others still took 1.3 to 1.4 s against 0.9. Each round of both lists probably needs a higher charge.

## The problem

Deleting `ward:4 ward chart:1` took two checks for each of the ward's staff, on every node. With 2,000 staff and 500 deletions a second, [the receipts took all the cores](bugs/discharges_swamp_the_nodes.md).
A bounded pool kept lock-outs from waiting, but most deletions were then `unverified`.

## The options

| option | verdict |
| --- | --- |
| Check the userset itself, `ward:4#staff reader chart:1` | On paper. That is false while one nurse still treats the patient, and she is whom the receipt has to name. |
| Remember the ward's staff from one receipt to the next | On paper. It spares listing them, and neither of the checks. |
| Only the node that replies works the receipt out | On paper. It gains a factor of 3 at best, and a retry at another node has no receipt. |
| **List who still has a way to the chart** | Kept. |

Unless a relation of the chart subtracts the link, every finding about a person says that she is allowed something after the request. That is on the chart, or on an object that tuples lead to from it.
She then has a chain of tuples to one of those objects. So the receipt walks down from them, by the labels that any model's relations on their types depend on, and adds the other spellings of whomever it finds. The old inquiry is made for just those people.
Anybody else is denied under every model, so older models need not be asked about her either.

Either list can be the long one: a chart may have left a small team and stay with a large ward. So both are read within a limit that starts at 64 tuples and grows fourfold, and the first that is whole is used.
The short way goes first, so that the oracle's small worlds exercise it. A wildcard among the remaining tuples, or a model with supplied relations, leads to the old way.

## What it gains

A script deleted 2,000 links in 4 s, each in a request of its own, through 3 nodes on 4 crowded cores. Each row is one run of optimized builds.

| staff | build | `verified` | over 2 s | the slowest |
| --- | --- | --- | --- | --- |
| 2,000 | before | 2,000 | 0 | 0.3 s |
| 2,000 | after | 2,000 | 0 | 0.4 s |
| 20,000 | before | 372 | 6 | 2.2 s |
| 20,000 | after | 2,000 | 0 | 0.1 s |

## What is left

In a move, the new ward's staff all have a way to the chart, so the smaller ward is judged person by person. Leaving the new link out of the walk would miss somebody who has another relation on the new ward.
