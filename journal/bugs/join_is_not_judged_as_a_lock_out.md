# A `join` that locked somebody out, or lifted her block, was `verified` wrongly

State: mended.

**How it showed.** An independent tester of the fixes joined a person to a suspended group while her session was stuck. The receipt was `verified`. So was joining a group that is banned from a blocked team, which let her in.

**Cause.** The count of sessions went by a list of kinds of change, and took all others for grants. And only a tuple that is itself a block was followed beyond its own object.

**Fix.** That list now names every kind. A `join` or a tuple is a lock-out if it leads to a suspension or a block. A `supply`, an `unsupply`, `add_people`, a second store of one name, and binding groups that can be blocked count as changes of the rules.
A new search follows every other tuple, and each `join`, to the relations that subtract one which subtracts it. It reports whoever has gained one of those, if a block had reached her.
Judging each such `join` as a block was not built: joining a blocked group would raise an alarm whenever the person has another way in.

**Tests.** The ledger's `relations::side_effects::`, and the oracle's `gained_past_block` and `sessions`.

**Cost.** Where a model has two exclusions in a row, a `join` that leads through both is `unverified` if a row, a condition or the budget leaves its effect in doubt.

**What remains.** A `join` by a caller without `read` is always `verified`, since that verdict may not depend on the state. Making it `unverified` would fail every such script that works with 0.2.
A tuple with a condition counts as a grant, even if it replaces one without. So it answers for the sessions that it is seen to end, and not for those of an unheard server.
The tests are the ledger's `known_issue_a_join_that_lifts_a_block_is_verified_without_a_receipt` and `known_issue_a_new_condition_puts_no_session_at_stake`.
