# Deleting a permission that the model only subtracts is verified

State: open.

**How it shows.** Our own review of the verdicts found that such a deletion is `verified`, although somebody gets in by it. With `signer: treats but not author`, deleting Ana's `author` lets her sign. The receipt does list that in `now_allowed`.

**Cause.** The receipt takes `author` for a mere block, whose deletion is meant to let its user in.

**Why no receipt can tell.** Rename `author` to `blocked`, and `signer` to `reader`. The model, the tuples and the request are then those of an ordinary unblocking, which must raise no alarm. The two cases differ only in their names, and in the checks that applications make, which no node sees. So any rule gives both the same verdict, unless it guesses from a name.

**What would mend it.** Either every unblocking that lets somebody in becomes `unverified`, which fails each script that lifts a block, or a store must declare which relations are blocks. Neither was built. A model can already say that `author` is a permission, by giving it a use such as `editor: author`. Its deletion is then `unverified` if it lets anybody in.

**Tests.** The ledger's `known_issue_deleting_a_permission_that_the_model_only_subtracts_is_verified` and `deleting_a_subtracted_relation_that_also_gives_a_permission_is_unverified`.
