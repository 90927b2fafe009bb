# An administrator with a scope of links could make other people's checks fail

State: mended.

**How it showed.** With a scope of `unit#parent`, she put a chain of 30 units above the hospital. Every doctor's check of a patient below it was then `too_complex`.

**Cause.** A scope limited the usersets and links of one object, but not how far they led on.

**Fix.** A request from a scope may not add a userset or a link that leaves its object, or any below it, under more than 20 levels, or with more than 768 relations above it. The longest way up counts, so deleting a short cut later cannot break the limit. Plain groups are searched from the user's end, and do not count.

**Test.** `relations::lineage` in the ledger, and `a_scope_of_links_builds_no_chain_that_checks_cannot_follow` in the `rights` crate.

**Cost.** Such a request is judged on the log's thread, with up to 1,000,000 reads. One that needs more, such as moving a ward of well over 50,000 patients, needs the right `change`. A label, in snapshots, has a new field.

**Review.** The new search let a scope [stall lock-outs](scoped_links_stall_lockouts.md), which is mended. By reading, its verdict depends on no hash table's order, and usersets of plain groups do not count.
