# Receipts

**Decision.** A write's *receipt* says what it changed, and what access remains. Every node works it out from a read-only view (a *pin*) of the state
before the write, so a retry through any node gets the same receipt.

**Status: partly replaced** by [verdicts](verdicts.md). Receipts no longer have their own copy of the rules for each change, and a caller without
`read` gets none. The rest stands.

**The problem.** Three writes were answered "in force", and each time the person kept the chart: revoking a grant that did not
exist, revoking one that a group also conferred, and suspending a name after the identity provider had renamed its user.
A receipt must be decided at the write's own position, must be the same from every node, and may slow a write by at most 5%.

## Where to work it out

| option | verdict |
| --- | --- |
| In the state machine, as part of the log's reply | Every later write waits. The receipt of a burst takes 2.6 times as long as applying the burst (measured, below). |
| From a pin *after* the write | A dry run has no such state, so it needs a second implementation. Counting members would wait for the reverse index to take in the write. |
| The client asks `explain` afterwards | Another write can come in between, and a burst needs 20,000 questions. |
| **From a pin *before* the write, with the changes laid over it** | Chosen. A dry run is the same function. The work starts before the ledger applies the write, and ends while the fleet does. |

The price is one more reading of what each change means. The ledger's test of random histories compares every receipt with the
reference model, and with the receipt of a node that was restored from a snapshot. The fuzzer holds receipts to a budget.

The audit trail's `effective` flags could not serve as `changed`. They are net effects, so of two equal revocations the *last* counts, and a new expiry does not count.

## Roles and wards

At first `still_allowed` asked only about the 3 names revoked. Revoking `clinician` on a ward then said nothing, though the person kept `read` on a chart in it.

| option | verdict |
| --- | --- |
| Read all the grants of the subject and its groups | It misses a chart that is under 2 wards, and every revocation would pay for a group of 100,000 grants. |
| Try each action of the role on each chart | The work is their product. |
| **Walk down from the resource, and compare the roles of the grants that are met** | Chosen. A plain action on a chart costs nothing more. |

Walking down needs the reverse index, whose pin takes a thread and may wait for a restart's loading. So the ledger counts each
resource's children, and only a revocation on a parent takes that pin.

## Retries

| option | verdict |
| --- | --- |
| Keep receipts in the idempotency table | An hour is 1.8 million attempts of 40 bytes, and one receipt can list 250,000 indices. Snapshots would change format. |
| Only the node that took the request works it out | The usual reason for a retry is that this node has died. |
| Work it out again at the retry's position | The retry would say that the revocation removed nothing. |
| **Every node works out every receipt, and keeps the latest 64 MiB in memory** | Chosen. A node without the receipt says `receipt_unavailable`, and leaves the lists out, so that none reads as empty. |

## What a caller without `read` learns

A path names groups, and a suspension is a fact about somebody's employment, so both are left out. The bare fact that a revocation
left the access in place stays. It concerns a resource that the caller may change, and without it a ward's manager would be misled as before.

## What it costs

Measured in release builds on 32 shared cores under a load of 55 to 160, so all figures are rough and on the high side.

`cargo bench -p inforce-ledger --bench full_size -- 3000000` (last in `a6aca4c`), with each subject under 3 groups and each resource under 3 parents (medians):

| revocations | the log waits for the pin | applying | the receipt, on another thread |
| --- | --- | --- | --- |
| 1 | 0.1 µs | 3.2 µs | 4.7 µs |
| 20,000 | 72 µs | 31 ms | 81 ms |

Alternating the builds under `inforce-lab bench steady burst` (8 servers, 500,000 grants) could not show 5%. The old build's own
median wait was 36 ms in one run and 9.5 ms in the next; the new build's was 9.6 and 9.3 ms. So a temporary probe timed the one
thing that is new on a reply's path: how long a write that is in force still waits for its receipt.

| write | in force after | then waited for the receipt |
| --- | --- | --- |
| 1 change (2 runs of 6,001) | 3.2 and 3.3 ms, median | 4 µs median, 15 µs at p99 |
| a burst of 20,000 (4 bursts) | 60 to 111 ms | 1 to 8 µs |
| 100,000 grants of an import (10 requests) | 206 to 340 ms | 0.01 to 141 ms, median 25 ms |

The probe does not see the processor time that receipts take from other threads. **An import's requests can wait up to about half as long again**, which is a miss that we have left.

**Wrong guesses.** The first benchmark gave each resource more parents in every round, and showed a receipt at 4.7 times the time of applying.
Reading each group and parent only once brought that to 4.0, far less than we expected. We mended the benchmark, and did not measure the first version again.

## What is missed

- A revocation on a resource with more than about 5,000 under it is `unchecked`, unless something that remains is found early.
- All of a request's `leave`s share one bound, so in a burst of thousands most may be `unchecked`.
- SCIM operations have no receipt, since the protocol has no place for one.
