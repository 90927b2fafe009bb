# A name that came and went under a slow export ended the node

State: mended.

**How it showed.** A scoped administrator read an export slowly, and gave and revoked one person's only grant. Each cycle was slower than the last, and at the 65,543rd the node ended with "the region is damaged".

**Cause.** Each naming put another equal hint into the table of names, and the export's pin kept them from being removed. A bucket's count of the hints that had passed it overflowed.

**Fix.** Equal hints are stored once, and counted by the writer. A name can also take another id each time, so the bucket's count now stays at its limit. Such a crowd of hints is slow to remove, so the buckets that they pass count towards [what the pin costs](slow_export_fills_memory.md), and the export is cut off after some thousands. No write is ever refused for it.

**Test.** `a_name_that_comes_and_goes_under_a_pin_does_no_damage` and `a_name_that_takes_id_after_id_under_a_pin_does_no_damage_and_soon_makes_the_pin_costly`, in the index's `memory.rs`.

**Cost.** A new name reads its bucket once more.

**Review.** By reading, a repeated hint is removed only with its last use, and a count that has reached its limit is never lowered. Nothing was found.
