# Retries of OpenFGA's writes

OpenFGA's Go SDK sent a write again after our 424, and three SDKs do so after a broken connection. A script showed such a retry granting what another administrator had just revoked.
The status is now 422, which none retries. For the broken connection there were these options:

| option | why not |
| --- | --- |
| Use the body's hash as the idempotency key. | An application that writes, deletes and writes again would get a 200 and no tuple. |
| Remember writes in the node that took them. | A load balancer sends the retry to another, and a restart is a common cause of it. |
| Record who last changed each tuple. | Every writer would pay, and `revoke_all` ends tuples without visiting them. |

The replicated state instead remembers each keyless write, and its sender's own later changes. A repeat that would alter something has been undone, and if the sender did not do that, somebody else did.
Its code is `validation_error`, because clients take `write_failed_due_to_invalid_input` to mean that the tuple is already as they want it.

A refusal's reply can be lost too, so [those are remembered as well](bugs/refused_write_is_repeated.md).

| option | outcome |
| --- | --- |
| Remember a refused write like one that applied. | It would refuse a write that is sent again once its model has been mended, or once its sender has deleted the duplicate in it. |
| Remember each of its changes that was in effect. | Five refused imports would push everybody else out of the table. |
| Remember the one change that the refusal names. | We thought that a repeat is always caught there. [It is not if the sender alters that tuple itself](bugs/refused_write_of_two_is_repeated.md). |
| **If the reason is what a tuple was, remember the write, and which changes were still to be made.** | Chosen. Those go into the table of changes, where forgetting one early can only refuse a write. |

In one run with both tables full, they took 151 to 189 MB. A write of one tuple cost 2 µs more, and 54 ms at worst, and one of 200,000 tuples cost 150 ms more. A cluster without keyless writes keeps nothing.
The price is that a deliberate repeat within 10 minutes of the last attempt needs a key, even if it is a deletion.

## Other differences

88 requests were sent to OpenFGA 1.23.0 and to a node. Where only OpenFGA answered, we now do too: a Read with no body, a `page_size` as a string, and unknown fields in a check's tuple.
We still refuse text after the JSON, and unknown fields in a written or contextual tuple, since a misspelt `condition` would widen it.

## Fine points of release 0.4

- **What is remembered.** The nodes keep up to 900,000 writes until 10 minutes after their last attempt, and a repeat is a 400 if it would undo another administrator's change. That holds too if the first attempt was refused because its tuple existed, or did not. Any repeat of over 2,000 tuples may be a 400.
- **Small differences.** Fields in camel case, such as `contextualTuples`, count, except in a model. Pages hold 100 items by default, and 10,000 at most. A batch's checks may share one call's limit on work. Reading a whole store scans all stores. In ReadChanges, a changed condition is a deletion and a write.
- **`store migrate`** copies the blocks first. It keeps the store's name unless it is given `--name`, and refuses a name that is taken.
