# A request that changed nothing had a receipt that took gigabytes on every node

State: mended.

**How it showed.** A ward's administrator revoked 250,000 different actions from a nurse whose 30 teams had 32 grants each. Every node passed 2,000 MB, and did so again after a restart.

**Cause.** The search for what remains of a revoked role went on through every change after its steps were used up. What it had remembered cost no steps, and it added an entry to a table for each pair of actions.

**Fix.** Each search stops at the first change after its budget is spent. Going through remembered edges has a budget of its own, of 16 for each step. Charging whole steps for them would have left ordinary bursts `unverified`.

**Test.** `revocations_of_many_actions_do_not_each_meet_every_grant_of_the_subjects_teams`, and the generator beside it in `lab/fuzz/src/receipts.rs`.
Those fail if a search does not stop, but not without the second budget, which the ledger's `going_through_remembered_grants_has_a_budget_too` covers.

**Cost.** A large burst of revocations of a role, or on a parent, can be `unverified` if each subject's small groups have over about 500 grants in all.

**Review.** By reading, each loop ends once the steps are used up, and a claim that is cut short stays unchecked. The fuzzer's receipts stay within their budget on a busy machine.
