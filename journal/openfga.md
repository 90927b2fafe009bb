# OpenFGA's API

**Decision.** We serve OpenFGA's HTTP API. A write whose outcome is unknown gets status 424, which none of its SDKs retries, so a repeated grant
cannot undo a later revocation. A list is made by finding candidates and checking each, and is either whole or an error.

**Status: stands.**

**Problem.** OpenFGA's users have models, tools and SDKs. To try inforce they should need a new URL, and nothing else. But its API was not made for our
promise: writes have no id, clients retry by themselves, and lists are cut short without a word. [docs/openfga.md](../docs/openfga.md) says what was built.

## A write that may have applied

Our own API answers 503 with `outcome: unknown`, and the client sends the same id again. OpenFGA's SDKs would send it again too, as a new write.

| option | why not |
| --- | --- |
| 503, as elsewhere | repeated by every SDK, so a grant could follow its own revocation |
| close the connection | the Node SDK repeats that too (read in 0.9.7) |
| derive an id from the body | "grant, revoke, grant" within the hour would lose the second grant, and "revoke, grant, revoke" the second revocation |
| 409 | OpenFGA's word for a transaction that did not apply, which applications retry |
| **424, and a code of our own** | chosen. No SDK repeats it |

A reply that is lost on the way cannot be mended by a server. The header `Idempotency-Key` costs 3 lines, and closes that gap for whoever sets it.

An error's body is OpenFGA's `code` and `message`, and our problem document as well. So our CLI uses the same endpoints for lists, and there are no second ones.

## Checks on nodes

A node's ledger may lag, so its Check goes the way of AuthZEN's searches: a barrier in the log, a wait until that is in force, and a refusal during a hold.
From Python on loopback, 500 checks took 4.1 ms each at a node and 0.25 ms at an agent (medians; a debug build on a busy machine). That is why agents serve checks too. They forward nothing else, since an agent is not trusted with administrators' tokens.

## Lists

[The design study](design-study.md#relations) thought ListUsers the hardest part, for its rules about wildcards. OpenFGA evaluates sets with exceptions, operator by operator.
We only **propose and check**: a walk that knows nothing of conditions, exclusions or suspensions finds candidates, and the workers' evaluator decides each.
The rules about wildcards shrank to one: a user whom only the subtracted side names is not listed. It passed all of OpenFGA's assertions about wildcards at the first run.

The price is a check for each candidate, so the walk must propose few. In "treats the patient and is a clinician", one operand has 2 users and the other a million,
and a model may give them in either order.

| option | candidates, of 20,000 clinicians and 2 carers |
| --- | --- |
| follow every operand | 20,000 |
| follow the first | 2 or 20,000, by the order |
| count each label's tuples | not built: a label's size says little about one object's |
| **try each choice under a budget, and raise it** | 2 in either order (measured in `relations/lists.rs`) |

A list of 100,000 objects or users took 0.46 to 0.53 s over HTTP, in 3 runs of each on the same setup.
The choice is the same for all intersections of one attempt. A model with 2 large intersections in opposite orders can therefore be refused as too long, though a cleverer walk would answer.

OpenFGA returns `user:*` for "everybody but ana", which a screen will show as "everybody". We add `excluded_users`.

## Pages

Read pages by the ids of names, which all nodes share, so a token is 4 numbers and holds nothing on the node. An index by store would cost memory for every tuple, to serve exports only.
ReadChanges reads the effects in the audit trail, and not the requests: a follower then sees expiries and `revoke_all`, which no Write made.
Each page decodes whole entries, so a page of 100 from a write of 200,000 tuples took 0.4 s. Nothing has been measured at 60 million tuples.

## Migration

Pages of Read are no snapshot, so `store migrate` then replays ReadChanges from before the first page. We guessed that this was enough, since it mends every tuple that changed.
Against a real OpenFGA under writes, the copy never caught up in 3 runs of 22. Its store in memory pages by offset, which does 2 kinds of harm:

- A token that deletions have left past the end gives the first page again, for ever. That was the failure. Now the same page twice ends the reading.
- A deletion behind the cursor hides a tuple that did *not* change, which could be a block. We blamed this first, but the test's tuples were all so new that the replay covered them.
  Now a deletion during the copy causes a replay of the whole history. That is wasted on its SQL stores, but a token does not say which kind gave it.

Replaying the history alone would be simpler, but it is longer than the store, and an operator may have pruned it.

## Their suites

Measured with OpenFGA 1.23.0's packages `check`, `listobjects` and `listusers` and both matrices, through the same HTTP adapter. Each column also has 281 tests that the suites skip themselves.

| | inforce | OpenFGA itself, default flags |
| --- | --- | --- |
| pass | 4,589 | 4,533 |
| fail: another code, both errors | 2 | 65, since its streamed errors lose their codes |
| fail: we answer where it errs | 7 | |
| models refused for `$expression` | 54, which hold 58 assertions | the same 54 |

That is 99.8% without the experiment, and 98.6% with it. `$expression` puts a condition's text in each tuple and guesses its parameters' types, so a worker
would have to compile what a tuple says. We left it out while OpenFGA does.

The 7 come from proposing and checking. OpenFGA's ListUsers fails at any condition that it passes without its parameter, and ours only if some user's answer depends on it.

## An incomplete item in a batch of AuthZEN's

An item that lacks a part, for which the batch gives no default, is `false` with a `context.error`. Revisions of AuthZEN's certification scenario disagree about a missing part. inforce follows c-3-4-1, and not c-3-4-4, which wants a 400 for the whole batch.
