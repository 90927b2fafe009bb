# Nodes that are cut off from each other end every held session

State: open.

**How it showed.** An independent tester of the core cut the nodes from each other at `aab1c9f3`. Servers went on answering checks, but revoked all their holds. That errs towards denial.

**Cause.** The leases that a cache gathers from split nodes let it answer, but do not cover holds.

**Fix.** None was tried.

**Test.** `known_issue_a_split_ends_every_hold`, in the protocol's `splits.rs`.
