# An import took a tombstone for a live tuple

State: mended.

**How it showed.** An independent tester of the fixes imported a membership of 9 days for somebody who had been offboarded. The line was left out as adding nothing, and she was denied. An imported tombstone also ended a live tuple, with no warning.

**Cause.** [The safeguard `shortens`](import_shortens_a_block.md) compared expiries and conditions, but not whether a tuple grants.

**Fix.** A tombstone covers no live tuple. So the first import stops, since it would trade a lasting block for passing access, and the second leaves its line out.

**Test.** The cluster's `an_import_takes_no_tombstone_for_a_live_tuple`.
