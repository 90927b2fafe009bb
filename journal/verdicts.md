# Verdicts

**Decision.** A receipt reads the steps that the ledger itself takes for a write. A change counts as *unchecked* until a search has proved all that it
claims, so a case that nobody thought of never reads as success. Every reply has one `verdict`, and a caller without `read` gets no receipt.

**Status: stands.**

## The problem

A receipt started empty, and each search added what it knew of. So a case that nobody had thought of read as success. [The review of a6aca4c](review-of-a6aca4c.md) found that 11 of
260 deletions which gave access were reported nowhere. Scripts on real nodes showed 4 faults:

- Revoking a relation that takes no such tuple exited with 0, while that very check was allowed.
- Removing a block on a team, or on `user:*`, gave access without a word.
- Suspending a firm whose members are tuples said that it locked out 1 person, and locked out nobody.
- With 2 dry runs, a ward's administrator could list any group and all who were suspended, from the indices in a redacted receipt.

Receipts also had their own copy of the batch, which tombstones and bound relations would each have had to change twice.

## One batch

| option | outcome |
| --- | --- |
| Keep the copy, and compare the two in a random test | Every new kind of change is still written twice. Not built. |
| Hand the committed batch's result to the receipt | A dry run commits nothing, so it would need a second path. The log would also pay for working out `changed`. Not built. |
| **Run the same batch on a pin, with ids beyond the pin's** | Chosen, in `7522fdc`. The overlay only lays sorted steps over a view, and knows no kind of change. |

For that, emptying a subject had to become explicit steps. It used to cancel earlier steps at the end, which hid what each change did when its turn came.

The safeguards' `Draft` and the ancestry's `Hierarchy` remain. They run on the log's thread before the batch and read only memberships or parents,
so replacing them would run the whole batch twice there. We did not measure that.

## Claims

Each step makes a claim, such as "this subject may no longer do that". A kind of step that the receipt does not know makes a claim that nothing can settle.
A search settles a claim only if it reached its end, and `unchecked` is whatever is left.

Our first plan was to leave unchecked every tuple that counts on other objects, and every block on a team. That is honest, but leaving a team or blocking an agency would then
always exit with 3, and people would learn to ignore it. So a removal is followed through usersets and links, and a block on a userset is judged member by member, within the old bound.

Requiring an empty `unchecked` for `verified` would fail every import of over 700 tuples. So the verdict speaks only of removals and lock-outs.

**A wrong guess.** We first called every suspension of a name that holds nothing unverified. Two cluster tests suspend an administrator who holds nothing, which is a real lock-out.
The node now tells the receipt which names are people.

## Without `read`

| option | outcome |
| --- | --- |
| Keep the bare indices, and refuse only dry runs | A real request that grants to a group, revokes from 20,000 people and takes the grant back tells as much. |
| Give only the verdict | That is one bit for each request, and bisection finds a member in about 15. |
| **A reply that depends only on the request, and no dry runs** | Chosen. Such a caller's removal is always `unverified`, which is true of what they know. |

## What it costs

The receipt of a single grant or revocation is now finished on the log's thread if each search needs at most 1,024 reads, which spares waking other threads.

We measured release builds before and after, alternately, with 3 nodes and no agents. 64 clients sent 20,000 single revocations, and then 1 client sent 9 bursts of 20,000 grants and 9 of as many revocations.
Each person was in 3 groups, and a ward had 100 charts. The 32 cores were shared under a load of 85 to 118, so the figures are rough. The builds also differ in other changes to the ledger.

| revoked on | build | the nodes' CPU for the singles, s | for the bursts, s | a burst's median wait, ms |
| --- | --- | --- | --- | --- |
| a chart | before | 13.8, 16.0, 18.1 | 3.3, 3.6, 3.6 | 72, 75, 83 |
| a chart | after | 14.7, 13.5, 15.0 | 3.3, 3.5, 3.5 | 63, 96, 82 |
| a ward | before | 23.6, 21.0, 22.9 | 4.8, 5.0, 4.9 | 100, 120, 127 |
| a ward | after | 18.9, 22.4, 19.8 | 4.7, 5.1, 4.7 | 123, 125, 117 |

Singles cost about 10% less on average, though the ranges overlap. Bursts cost the same CPU, and their waits are too noisy to compare.

**Another wrong guess.** With a limit of 256 reads, charts gained (16.6 s against 14.4, means of 3 runs) and wards did not (24.4 against 25.1). The search asked each of
a person's groups about each chart. It now copies the grants of groups that have few.

## What is missed

- A receipt speaks of the subject that a change names, and not of a group's members.
- A deleted link, a block on `user:*` and a role that loses an action are never verified.
- A provider's deletion has no receipt. It deactivates the user's name, so `user:*` leaves that person nothing.
- A real write that fails a precondition or a safeguard still tells one bit to a caller without `read`. It is in the audit trail.
