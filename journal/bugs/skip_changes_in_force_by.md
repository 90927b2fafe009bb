# A skip changes an earlier entry's `in_force_by`

State: open.

**How it showed.** An independent tester of the operator's tools skipped entries at `3a806dc3`. The time by which the entry before was in force then read 9 ms to 3.1 s later, although it should never change.

**Cause.** The skipped command carried that time, and the record of a skip carries none.

**Fix.** None was tried.

**Test.** There is none.
