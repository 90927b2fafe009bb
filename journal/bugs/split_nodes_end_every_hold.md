# Nodes that were cut off from each other ended every held session

State: mended.

**How it showed.** An independent tester of the core cut the nodes from each other at `aab1c9f3`. Servers went on answering checks, but revoked all their holds. That errs towards denial.

**Cause.** The leases that a cache gathers from split nodes let it answer, but did not cover holds.

**Fix.** A relay that goes by its own node alone puts every cache with holds on its roll, and its partial leases cover holds once that node knows of the cache. The cache counts a majority of those, as it does for checks (T12).
Any majority that vouches for a write then has a node that knows of the cache, which is all that L6 needs.

**Tests.** The protocol's `holds_stand_through_a_split_and_its_end` and `a_minority_of_split_nodes_covers_no_hold`.
