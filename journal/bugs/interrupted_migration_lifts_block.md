# An interrupted migration left a store that allowed a blocked nurse

State: mended.

**How it showed.** After SIGTERM, the half-copied store had her grant but not her block, and answered checks.

**Cause.** Tuples were written in the source's order, and the copy was deleted only after an error.

**Fix.** SIGINT and SIGTERM delete the copy too. Since SIGKILL cannot, the command reads everything first, and then writes in the order of an export: what can deny comes first.

**Test.** `migration::an_interrupted_copy_is_deleted` and `migration::a_block_is_written_before_what_it_overrules`.

**Cost.** The tuples take about 100 bytes each in a temporary file, and reading and writing no longer overlap.

**Review.** Nothing was found by reading, and the tests pass with fixed leases.
