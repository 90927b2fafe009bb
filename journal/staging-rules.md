# The rules of a staged request

**Decision.** A large request will be staged in pieces by the rules G1 to G6 below. It never falls back to one entry, and no conflict refuses it.

**Status: partly replaced.** It was checked in [a model](../lab/models/src/stages.rs). [What was built](staging.md) plans the whole request at the leader, so G2, G3 and G6 [read otherwise today](../docs/rules-writes.md#a-staged-request). A request that would starve [does fall back to one entry](starved-requests.md).

## The problem

One request of 250,000 changes holds a lock-out for 0.3 to 0.6 s, [because it is one entry](bugs/one_request_holds_the_log.md). The plan is to log it in pieces.
Each piece gives facts a second, staged value, one small entry makes all of those count, and a sweep drops the values that lost.

Small writes come between the pieces, and may change what a piece has read. The plan was to stage that piece again. The model asks whether that is enough.

## The rules

| rule | |
| --- | --- |
| G1 | A piece stages its value even if the fact has it already, since a small write may change the fact before the commit. |
| G2 | A piece is stale once a fact that it read has changed, by a small write or by an earlier piece that was staged again. That is replicated state, so snapshots hold it. The commit waits until no piece is stale. |
| G3 | The nodes keep what each piece wrote. A piece reads only the pieces before it, and a fact's staged value is that of the last piece that wrote it. |
| G4 | Preconditions and rights are judged again at the commit. |
| G5 | After the commit, a small write replaces both values. The next stage waits for the sweep. |
| G6 | Once every piece has been staged, a small write that adds a fact which the stage has read waits for the commit. A removal never waits. |

## What the model found

**One staged value for each fact is enough for a cache, but not for a node.** Suppose that piece 1 reads a fact which piece 3 writes. When piece 1 is staged again, it must not see piece 3's value. Nor may it overwrite a value that piece 3 wrote.
Each mistake gives a wrong answer in 7 steps, and so does forgetting that piece 1's new result makes later pieces stale. G3 and half of G2 were not in the plan.

**Staging again, by itself, starves.** One writer who toggles a fact keeps a piece stale for ever.

| option | verdict |
| --- | --- |
| Fall back to one entry after two attempts | It brings back the wait that staging is for. |
| Refuse with a 409 | A request that applies today would fail under load. |
| Stage again without end | It starves, in the model. |
| Hold back every conflicting write | A lock-out could wait for a large request. |
| **Hold back only conflicting additions (G6)** | Each fact can then be removed only once, so the work is bounded. |

G6 has a price: an addition that conflicts waits for the rest of the stage. In the product a suspension or a block adds a fact, so "removal" must mean any change that only takes access away, and its undoing is what waits.

## What was searched

`cargo test -p inforce-models stages -- --nocapture` tries all 216 requests of 3 changes to 2 facts, with and without a precondition. Small writes, aborts and repeats are unbounded.
That is 32,754 states, and each of 10 mutants breaks a promise.

The model has no expiry, ids, receipts or idempotency keys, and no time, so it does not say how long G6 makes anybody wait. Those are for the oracle and `verify`.
