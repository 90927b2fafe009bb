# ReadChanges could never get past a position that changed too many tuples

State: mended.

**How it showed.** After 70,000 tuples with long names had expired together, ReadChanges gave a 400 at that position for good.

**Cause.** It read each entry's effects whole, and an entry shows at most 128 MiB of them.

**Fix.** It asks the trail for just one page of an entry's effects, from where its token stands.

**Test.** `an_entrys_tuples_can_be_listed_a_part_at_a_time`, in the `audit` crate. `openfga::every_change_to_a_tuple_is_read_once_whoever_made_it` pages through entries over HTTP.

**Review.** By reading, the cursor and the trail count the same effects, also under a filter of type. Each page reads its whole entry again, so a very large one is slow to page through.
