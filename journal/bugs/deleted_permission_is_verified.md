# Deleting a permission that the model only subtracts was verified

State: mended.

**How it showed.** Our own review of the verdicts found that such a deletion was `verified`, although somebody got in by it. With `signer: treats but not author`, deleting Ana's `author` lets her sign. The receipt did list that in `now_allowed`.

**Cause.** The receipt took every relation that is only subtracted for a mere block, whose deletion is meant to let its user in.

**Fix.** The default is turned round: a deletion that lets somebody in is `unverified`, unless it says that it unblocks. Rename `author` to `blocked`, and the model, the tuples and the request are those of an ordinary unblocking, so only the relation's name can say that. Five whole names do. A name can thus spare an alarm, and any other errs towards one.

| option | why not |
| --- | --- |
| Make every unblocking `unverified`. | An ordinary change must raise no alarm, and every script that lifts a block would fail. |
| Have a store declare its blocks. | The same, until each store had done so. It also takes a new change in the log, in exports and in every SDK. |
| Match parts of a name. | `can_view_blocked` is a permission. |

**Tests.** The ledger's `deleting_a_permission_that_the_model_only_subtracts_is_unverified` and `deleting_a_subtracted_relation_that_also_gives_a_permission_is_unverified`. The oracle no longer excuses a `reader` whom `auditor` subtracts.

**Cost.** Lifting a block whose relation has another name is `unverified` if somebody gets in. With `--lift-lockout` the command still exits with 0.

**Later.** A permission that had one of the five names was still taken for a block. No search could mend that, since the nodes see the same model, tuples and request. So [no name decides any more](../proved-verdicts.md), and every unblocking needs the waiver. The test is the ledger's `deleting_a_permission_that_is_named_like_a_block_is_unverified`.
