# After a restore from a machine with a slow clock, a trim deleted entries within their retention

State: mended.

**How it showed.** An independent tester of the operator's tools found it at `1ba67a3f`. The restore ran 35 days behind. A year later the daily trim deleted the whole trail up to the restore, including entries that were 332 days old.

**Cause.** The restore's entry got a segment of its own. A trim took that old segment for proof that the younger ones before it came from a clock that was ahead.

**Fix.** An old segment proves nothing if the next one is back at the younger time. Dating the restore differently would not have saved the trails that exist.

**Test.** Two more rows in `a_wrong_timestamp_neither_holds_up_a_trim_nor_takes_younger_entries_with_it`.

**Cost.** If a clock was ahead, and only one segment is written until that time comes, trimming waits until that time is old.
