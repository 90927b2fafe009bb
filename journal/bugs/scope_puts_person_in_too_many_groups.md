# An administrator with a scope over a plain group's memberships can make a person's checks fail

State: open.

**How it showed.** This was found by reading. Such an administrator can put a person in over 1,024 groups. Her checks then walk the groups downwards, and can fail as `too_complex`, which never allows.
That affects only the checks that depend on those groups.

**Cause.** [The limit on what a scope may build](scope_makes_checks_too_complex.md) counts what is above an object, and not the plain groups of a user.

**Fix.** None was tried.

**Test.** `known_issue_a_scope_puts_a_person_in_too_many_groups`, in the ledger's `relations/lineage.rs`, is expected to fail. The limits on a scope let a doctor be put in 1,025 groups. Her check of a patient, whose unit bans a group with 2,000 others below it, then fails, though she is in none of those. With 300 below it, the check still succeeded.
