# An administrator with a scope over a plain group's memberships can make a person's checks fail

State: open.

**How it showed.** This was found by reading. Such an administrator can put a person in over 1,024 groups. Her checks then walk the groups downwards, and can fail as `too_complex`, which never allows.
That affects only the checks that depend on those groups.

**Cause.** [The limit on what a scope may build](scope_makes_checks_too_complex.md) counts what is above an object, and not the plain groups of a user.

**Fix.** None was tried.

**Test.** No test shows this yet.
