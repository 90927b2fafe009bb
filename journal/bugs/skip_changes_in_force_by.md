# A skip changed an earlier entry's `in_force_by`

State: mended.

**How it showed.** An independent tester of the operator's tools skipped entries at `3a806dc3`. The time by which the entry before was in force then read 9 ms to 3.1 s later, although it should never change.

**Cause.** The skipped command carried that time, and the record of a skip carried none.

**Fix.** The record takes that time from the skipped command, or from the request of a skipped commit.

**Test.** The state's `the_record_of_a_skip_says_when_earlier_entries_were_in_force`.
