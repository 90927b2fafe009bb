# The parts of a transaction

## The problem

No part of a transaction may let in somebody whom neither its start nor its end lets in. Release 0.4 had an order for that, and independent testers broke it three ways:
[an earlier expiry passed for an addition](bugs/large_transaction_lifts_a_bar_first.md), [the search for a culprit applied halves](bugs/scoped_feed_halves_a_transaction.md), and [giving up that search dropped a sound block](bugs/bad_rows_take_a_block_with_them.md).

## The order

`Effect::of` sorts a change by two facts: whether the ledger says that its relation grants, denies or both, and whether its tuple shrinks.

1. The changes are sent whole, up to four times, each time without what was refused.
2. Otherwise the deletions that only take go first, and then the writes that do. Every state on the way allows less than the start.
3. Those that may do either go in one request. The state then allows less than the end.
4. Those that only give go last.

Within steps 2 and 4 any cut is safe, so real requests can search for culprits there.

## Tuples that both grant and deny

A chart's link to its ward is one: it brings the ward's staff and its bars. If step 3 is too large, or too much of it is refused, no order of its changes is safe.

| option | result |
| --- | --- |
| Keep each object's changes together. | It is right for a chart that moves, and wrong once the grant and the block meet further up. |
| Find the culprits by dry runs, and send the rest whole. | It does nothing for what is too large, and is a second way to search. |
| Make each tuple a tombstone first. | Chosen. A tombstone blocks and does not grant, so writing one only takes, and replacing it only gives. |

It costs twice the writes for those tuples, also in a large first copy. Checks through them are denied meanwhile, even where both ends allow. A feed that dies in between leaves tombstones, which its successor's comparison clears.
A scope may write no tombstone, since that marks a label as able to deny. A feed now may, if the label has that mark already.

## The limits

| what | limit | beyond it |
| --- | --- | --- |
| refusals among writes that may keep somebody out | none | |
| refusals among the others | 1,000 | The rest count as bad rows until the retries, which follow each other at once, have tried them. |
| refusals in each step of a retry | 40 | The next retry begins there. |
| steps to judge a scoped feed's links | 50 million | The change is refused, as any scope's is beyond 1 million. |

A refusal by the model, or for lack of room, also sets aside the writes of the same label that move the same way, and does not count.

Taking a request unjudged once its steps ran out was the first idea. But whoever has the scope can claim a source, so that would have ended the limit on depth for all of them.

## What is left

A refused write is missing from the end state. If it was a block, or a chart's new link, the rest of its transaction may let somebody in. Holding back the changes on the same object was considered. It would miss a row that is bad before it has a tuple, and a block that counts on another object. The wait fails instead.

The first test of the tombstones found none. Its relation was only subtracted, and so could not grant: the feed had rightly written the new block and then deleted the old.
