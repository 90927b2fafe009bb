# A `join` that locked somebody out, or lifted her block, was `verified` wrongly

State: mended.

**How it showed.** An independent tester of the fixes joined a person to a suspended group while her session was stuck. The receipt was `verified`. So was joining a group that is banned from a blocked team, which let her in.

**Cause.** The count of sessions went by a list of kinds of change, and took all others for grants. And only a tuple that is itself a block was followed beyond its own object.

**Fix.** That list now names every kind. A `join` or a tuple is a lock-out if it leads to a suspension or a block. A `supply`, an `unsupply`, `add_people`, a second store of one name, and binding groups that can be blocked count as changes of the rules.
A new search follows every other tuple, and each `join`, to the relations that subtract one which subtracts it. It reports whoever has gained one of those, if a block had reached her.
Judging each such `join` as a block was not built: joining a blocked group would raise an alarm whenever the person has another way in.

**Tests.** The ledger's `relations::side_effects::`, and the oracle's `gained_past_block` and `sessions`.

**Cost.** Where a model has two exclusions in a row, a `join` that leads through both is `unverified` if a row, a condition or the budget leaves its effect in doubt.

**Later.** A `join` by a caller without `read` was still always `verified`, and a tuple with a new condition counted as a grant. [One classification](../proved-verdicts.md) mended both, and a proof replaced the search. The tests are the cluster's `without_a_receipt_a_join_needs_the_waiver_once_a_bound_model_subtracts_twice` and the ledger's `a_new_condition_puts_sessions_at_stake`.
