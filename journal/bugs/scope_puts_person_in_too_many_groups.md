# An administrator with a scope over a plain group's memberships could make a person's checks fail

State: mended.

**How it showed.** A scope put a doctor in 1,025 groups. Her check of a patient, whose unit bans a group with 2,000 others below it, then failed as `too_complex`, though she was in none of those.

**Cause.** A check collects up to 1,024 of its user's plain groups, and beyond that walks the groups downwards. [The limit on what a scope may build](scope_makes_checks_too_complex.md) counted only what is above an object.

**Fix.** A request from a scope may not add a membership that leaves a user or a group in more than 768 plain groups of a store, or with over 12,288 memberships on the way. Nesting a group holds everybody below it to that.
Letting a check collect more would only have moved the limit.

**Test.** `a_scope_puts_nobody_in_more_groups_than_a_check_collects` and the tests after it, in the ledger's `relations/lineage.rs`, and `a_scope_of_memberships_nests_no_more_groups_than_checks_collect` in the `rights` crate.

**Cost.** Such a request is judged on the log's thread, with as many reads again as links may take. Nesting a group of 300,000 members took 0.2 s in a test build. A request that takes more reads than that needs the right `change`. A label, in snapshots, has two new fields.

**Review.** By reading, the count depends on no hash table's order, and a request that only deletes is never refused. A scope's block by membership is refused, aloud, for somebody who is in 768 groups already, and so can a scope's batch near the limit of 250,000 changes be. The right `change` can send both, and an import by it or by root is not judged.
